# ARR4: named appends of "seconds since start" lost their labels

**Found by** an independent tester (a model), in the fix of USE5.

**How it showed.** Beside `--from-name`, `--append --overlap first` of all of a run's files was refused, and a restart of its last steps was stored twice.

**Cause.** That fix treated every such count like plain seconds.

**Fix.** It is one clock again, if each file starts and ends later than the one before, and the stored steps rise. A restart that does not is refused.

**Tests.** `tests/transfer/test_restart_labels.py`: `named_appends_go_by_a_count_*`.

**What is left.** In plain seconds, a restart to its run's last step has [the same numbers as a day that starts late](bug-XR31-restart-that-ends-early.md), which DSF3's tests want accepted. `a_restart_that_ends_where_its_run_did_*` is expected to fail.

This code has since been replaced by [one key for each dimension](one-key-for-each-dimension.md).
