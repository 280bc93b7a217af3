# REP5: a compressed Zarr store of libnetcdf's came in as garbage

**Found** by an independent tester (a model). All 4,800 values were wrong, with status 0, copied or in place.

**Cause.** libnetcdf writes `elementsize: 0` for the size of the type, which numcodecs takes for no shuffle. The node's sample was compared with the same wrong reading.

**Fix.** Every store is read through `CheckedStore`, which gives Zarr such metadata as libnetcdf means it (`transfer/_nczarr.py`).

**Cost.** An array's metadata in format 2 is parsed twice more.

**Test.** `transfer/test_second_readers.py::test_a_store_of_libnetcdf_reads_as_it_was_written`.
