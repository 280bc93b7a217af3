# TIR14: `stage --keep` succeeded although bytes rested on files again

**Found** by an independent tester (a model). An append in place ran meanwhile. The owner deleted the files, and the variable was lost.

**Cause.** `stage` listed the arrays once. Only `archive` looked again at its end.

**Fix.** Both end with `last_look` in `transfer/in_place/release.py`, which raises `Unavailable`.

**Cost.** One more listing.

**Test.** `archives/test_letting_go.py::test_tir14_*`.
