# K126: xarray decoded one variable differently by route

**Found** by an independent tester (a model). An `int16` of 30000 with the scale `int16(10)` was -27680 in the pool and 300000 served. Times were 31 s apart. Exported and archived stores differed in the eighth digit, and an archive masked no byte strings.

**Cause.** xarray computes in the type of the scale, and Zarr's attributes are JSON.

**Fix.** The engine gives xarray those two packings as plain numbers, and puts the stored attributes back into the encoding. So the pool is exact, and agrees with every Zarr route, where xarray on a netCDF file overflows.

**What remains.** No JSON makes xarray unpack in `float32`, and it cannot read a byte string's fill value in format 3: [SRV2](bug-SRV2-decoded-otherwise-through-the-server.md) has the attempts. A store could only be unpacked, which an archive's chunks must not be, and which would not import to the bit. To unpack in `float64` in the pool would double the memory of such variables, and differ from every netCDF file.

**Cost.** A variable with an integer scale and no offset decodes as `int64`.

**Test.** `serving/test_decoding.py::test_values_that_xarray_would_spoil_are_exact_served_and_in_the_pool`. `archives/test_decoding.py::test_xarray_gives_the_pools_values_for_a_store` is expected to fail.
