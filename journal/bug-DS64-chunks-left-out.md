# DS64: a Zarr export left out chunks that had no default

**Found by** an independent tester of the operator's tools.

**How it showed.** Zarr 2 read uninitialised memory for the zeros of an integer variable.

**Cause.** Zarr 3 skips chunks of zeros. In format 2 with no fill value, a missing chunk is undefined.

**Fix.** Every chunk is written for such arrays, and for complex numbers and records, which Zarr compares loosely.

**Tests.** `tests/transfer/test_file_values.py`: `an_export_keeps_the_zeros_*`.

**Cost.** More files.
