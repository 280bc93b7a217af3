# LBL11: `--overlap last` replaced the index of a ragged array

**Found by** an independent tester (a model).

**How it showed.** Untouched values went to other stations.

**Cause.** The fix of PYX13 guarded coordinates, and not variables that hold positions.

**Fix.** It guards both.

**Test.** `transfer/test_overlap_keeps_indexes.py`.
