# PUB5: appended values lay beyond the stored valid range

**Found by** an independent tester (a model).

**How it showed.** netCDF4 and CDO read a whole appended day as missing.

**Cause.** Values were checked by decoding them with xarray, which ignores valid ranges.

**Fix.** `xarray/_limits.py`: a value must be valid as stored if, and only if, it was valid as given. The range is not widened, since that could make old values valid.

**Tests.** `tests/datasets/test_meanings.py`: `no_valid_value_is_added_*`, `a_value_that_is_beyond_its_own_limits_*`.

**Cost.** For files that give their own extremes as limits, delete the stored limits once.
