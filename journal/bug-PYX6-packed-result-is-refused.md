# PYX6: a result of a packed variable could not be written back

**Found by** an independent tester (a model).

**How it showed.** After `fillna`, valid values were called missing.

**Cause.** The fix of PUB5 compared unpacked values with packed limits once the encoding was gone.

**Fix.** Floats with no packing, whose limits are the stored ones, have them from the stored variable.

**Tests.** `tests/datasets/test_other_labels.py`: `a_result_that_has_lost_its_packing_*`.

**Cost.** None.
