# TOL4: an undone delayed write was never made again

**Found by** an independent tester (a model).

**How it showed.** A delayed write's commit was in doubt, and was undone. Computing it again returned, and wrote nothing.

**Cause.** The commit also made a receipt under `.staging`. A doubt had only visible names, so the receipt stayed.

**Fix.** A doubt records each array that its commits made directly under `.staging`. Asking for one raises `InDoubt`, and it is deleted once an undo is final. That covers the receipts of imports too.
An undo makes the array anew, so the same delayed write then raises `NotFound`, as after a restore. The user calls `write_dataset` again.

**Test.** `faults/test_undone_changes.py::a_delayed_write_counts_as_made_only_if_it_was_kept`.

**Cost.** None. A doubt that an earlier release opened has no such record.
