# DS36: a restore whose node lost its lease raised `NotFound` for a hidden name

**Found by** an independent tester, with the record checker.

**How it showed.** The record checker cut a node off during `restore_snapshot`. The call raised `NotFound` for `.staging/...`, a name that the
user never gave, and a kind of error that says not to try again. Nothing had changed.

**Cause.** The node's lease ended, and with it the lock on the restore's lockfile. Another writer then deleted its hidden arrays as abandoned.

**Fix.** `_staging.stage` turns `NotFound` for a name under its own lockfile into `Unavailable`. That holds for imports and `write_dataset` too.

**Tests.** `test_kinds_of_error.py::a_restore_whose_node_lost_its_lease_is_unavailable`. The record checker objects to any such `NotFound`.

**Cost.** None.
