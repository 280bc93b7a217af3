# GRD1: the command that an import suggested deleted another dataset

**Found** by an independent tester (a model). For `ocean #2` it said to run `saltpan rm -r ocean #2`, which deletes `ocean`.

**Cause.** Messages put names into commands unquoted.

**Fix.** `_advice.py` and `proto/shell.rs` quote each name, path and option's value in a suggestion.

**Cost.** None.

**Test.** `archives/test_letting_go.py::test_grd1_*`.
