# PUB11: a format 2 store's `_FillValue` attribute was replaced by 0

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Dry days read as missing, and -999 as rain.

**Cause.** The array's `fill_value` was always written over the attribute.

**Fix.** The attribute is kept where the array's fill is Zarr's default of zero, or NaN. Beside any other fill it becomes a `missing_value`, so that both mark missing values.

**Test.** `tests/transfer/test_awkward_sources.py`: `test_the_fill_attribute_of_a_format_2_store_is_kept`.
