# REP8: an NCZarr store with a byte or a character was refused whole

**Found** by an independent tester (a model). `--drop` did not help, and `units = "1"` became a number.

**Cause.** Zarr does not take `<i1` or `>S1`, and parsed every member before any was dropped. libnetcdf writes text that is valid JSON without quotes.

**Fix.** `transfer/_nczarr.py` rewrites those types and texts. Members are parsed one by one, so an error names its variable, and `--drop` passes over it.

**Cost.** None.

**Test.** `transfer/test_second_readers.py::test_rep8_*`, and that of [REP5](bug-REP5-compressed-nczarr-scrambled.md).
