# LDR3: the runbook's steps went on after a failed backup

**Found by** an independent tester (a model). The fix of [RBK5](bug-RBK5-undone-rename-joins-two-arrays.md) caused it.

**How it showed.** At its second use, the block under "Undoing a rename" failed to make its backup, deleted the only copy with `keep`, and restored the first backup over newer values.

**Cause.** Its lines were not chained, and its folder had a fixed name. The test ran it under `sh -e`, which a terminal is not.

**Fix.** Each step runs only if the one before has succeeded, and the folder is named for the change and the day.

**Test.** `faults/test_undone_changes.py::a_rename_over_an_array_is_taken_back_as_the_runbook_says` runs the block without `-e`, first with a backup that fails.

**Cost.** None.
