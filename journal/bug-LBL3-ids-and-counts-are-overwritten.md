# LBL3: a new variable or a region overwrote stations' ids and counts

**Found by** an independent tester (a model).

**How it showed.** Stored values went to other stations.

**Cause.** The fix of PYX5 covered only appends.

**Fix.** They are labels in every write, and label their samples too.

**Tests.** `tests/datasets/test_other_labels.py`: `a_new_variable_keeps_the_counts` and `a_region_keeps_the_ids`.

**Cost.** None.
