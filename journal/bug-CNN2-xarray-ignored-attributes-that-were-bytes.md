# CNN2: xarray ignored attributes that were bytes

**Found by** an independent tester (a model).

**How it showed.** With attributes copied by h5py, an unsigned 200 read as -56 in the pool, and times stayed numbers. Exports, the mount and the server were right.

**Cause.** Those routes go through a netCDF or Zarr reader, which gives text and scalars. The backend handed xarray the attributes as stored.

**Fix.** The attributes that decode a variable are given as netCDF would give them. Others keep their types. That is done wherever a stored variable is read as a dataset, and the server unpacks by an array of one as by a scalar.

**Tests.** `tests/datasets/test_foreign_types.py`, and `test_cnn2_*` in `tests/serving/test_decoding.py`.
