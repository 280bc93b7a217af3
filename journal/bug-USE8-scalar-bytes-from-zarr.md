# USE8: a scalar byte string from Zarr could not be exported to netCDF-4

**Found by** an independent tester (a model).

**How it showed.** The export failed with "chunksizes must be a sequence with the same length as dimensions".

**Cause.** The scalar's empty list of chunks was kept beside the new dimension of its letters.

**Fix.** It gets no chunks.

**Tests.** `tests/transfer/test_foreign_sources.py`: `a_scalar_of_bytes_from_zarr_*`.

**Cost.** None.
