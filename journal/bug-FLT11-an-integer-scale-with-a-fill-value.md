# FLT11: an integer scale with a fill value could not be read

**Found by** an independent tester (a model).

**How it showed.** xarray raised "cannot convert float NaN to integer" at every read of such a variable.

**Cause.** It unpacks into the scale's type.

**Fix.** With a fill value or a missing value, the scale is given to it as a float.

**Tests.** `tests/archives/test_decoding.py`.
