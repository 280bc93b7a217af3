# DS93: a netCDF export turned NaT into a number

**Found by** an independent tester, as a suspicion that a developer then reproduced.

**How it showed.** xarray read an exported `timedelta64` as integers, with -9223372036854775808 for NaT. netCDF4 showed that number for a NaT among dates too.

**Cause.** The file had no fill value for it, nor the attribute `dtype`, by which xarray knows spans of time.

**Fix.** NaT is written as the variable's `_FillValue`, which is that number ([always](bug-DS102-exported-time-of-zero.md)). Spans get a `dtype`.

**Test.** `tests/transfer/test_file_values.py`: `an_exported_nat_is_missing`.

**Cost.** Exported arrays of NumPy's times have one or two more attributes.
