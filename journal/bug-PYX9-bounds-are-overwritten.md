# PYX9: a new variable overwrote the stored bounds

**Found by** an independent tester (a model).

**How it showed.** The given `lat` had lost its attribute `bounds`, so its `lat_bnds` replaced the stored ones.

**Cause.** Outside appends, only `coordinates` was read from the stored attributes.

**Fix.** All of them count. Formula terms and cell measures, which may be fields, count if the write gives a stored variable that names them.

**Tests.** `tests/datasets/test_other_labels.py`: `a_coordinate_that_has_lost_its_attributes_*`.

**Cost.** None.
