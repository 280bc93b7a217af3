# AVT4: between saves, a clone, export or backup lacked the rows that unsaved steps had appended

**Found by** an independent tester (a model).

**Cause.** `repeatable()` gives leave to see the last save's lengths, and the checks of copies honoured that leave. A restartable job can copy only there.

**Fix.** The node refuses such a reflink or named snapshot whatever the leave. A pin notes the arrays that had unsaved rows when it was taken, and a clone, export or backup refuses those. So does `diff`, which the next tester found to call such an array equal to its old clone (FNL2). `written_bytes` stays that of the last save.

**Test.** `jobs/test_unsaved_steps.py::no_copy_lacks_the_rows_of_unsaved_steps`.
