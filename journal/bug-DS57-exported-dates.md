# DS57: a netCDF export gave other dates

**Found by** an independent tester of the operator's tools.

**How it showed.** A `datetime64` of 850-01-01 read as 849-12-28. With a `units` attribute, 2001 read as 2031.

**Cause.** No calendar was written, and the array's own attributes replaced those in which its numbers were written.

**Fix.** The export names NumPy's calendar, and its units win.

**Tests.** `tests/transfer/test_file_values.py`: `exported_dates_are_the_stored_ones`.

**Cost.** A `units` or `calendar` of an array of times is not exported.
