# LBL7: regions with no index could not fill in a template's bounds

**Found by** an independent tester (a model).

**How it showed.** They raised that `time_bnds` differs.

**Cause.** After PYX9's fix, the index counted among the values that its bounds label.

**Fix.** An index never does.

**Tests.** `tests/datasets/test_other_labels.py`: `regions_fill_in_bounds`.

**Cost.** None.
