# OTL1: a rollback replaced sound values by ones whose files were gone

**Found by** an independent tester (a model).

**How it showed.** `restore --snapshot` ended with 0 and replaced an array on flash by the snapshot's, whose file in place had been deleted, or whose archived store was damaged. The array then raised `RangeLost`.

**Cause.** The check for losses asked only the directory, which knows nothing of files.

**Fix.** Before it replaces a live array, a restore fetches the parts of the snapshot's array that rest on files and that the live one does not share. So such a rollback now reads those files once. A chunk that is still in a cache passes.

**Tests.** `tests/archives/test_life_cycle.py`.
