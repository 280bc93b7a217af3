# DS102: a netCDF export turned a time of zero into a missing value

**Found by** an independent tester of the operator's tools.

**How it showed.** A Zarr 2 store of `timedelta64` or `datetime64` with the fill value 0 was imported, and exported to netCDF. xarray read 0 hours from the store and from the pool, but NaT from the file.

**Cause.** The store's fill becomes the attribute `_FillValue`, which masks nothing among NumPy's times. The export gave it to the integers that stand for them, where it does. The same went for `missing_value`, the valid range, the packing and `_Unsigned`.

**Fix.** The file's fill value is always NaT's number. The other attributes are left out, with a warning.

**Tests.** `tests/transfer/test_file_values.py`: `an_exported_time_that_equals_its_stores_fill_is_not_missing` and `an_export_neither_masks_nor_unpacks_numpys_times`.

**Cost.** Such a file lacks those attributes. A time that equals the array's own `_FillValue` is exported as that time, which is how xarray reads it from the pool.
