# PRG1: in C, a step on a range of all rows made it empty

**Found by** an independent tester (a model).

**How it showed.** `saltpan_read(a, 0, SALTPAN_END)` and then `index[0].step = 2` gave no rows, and `SALTPAN_OK`.

**Cause.** For all rows the slice was left as zeros, which stand for the whole axis. The step made that `0:0:2`.

**Fix.** The slice is always filled in, unless the array has no axes. A range of all rows is declared to the node as before.

**Test.** `test_all_rows_can_be_given_a_step`.

**Limit.** The slices of later axes start as zeros, and a step alone there cannot be told from an empty `0:0:2`. The header says to set all three fields.
