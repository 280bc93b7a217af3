# CNN2: the pool's xarray ignored CF attributes that were bytes

**Found** by an independent tester (a model). A variable that was copied with h5py read -56 for 200, since `_Unsigned` was ignored, and a packed one had the type `object`. Exports and the server were right.

**Cause.** The attributes went to xarray as they were stored.

**Fix.** A stored variable's CF texts become `str` wherever it is read as a dataset (`_cf.with_text`), and xarray gets a scale that is an array of one as a number.

**Cost.** None.

**Test.** `serving/test_decoding.py::test_cnn2_*`.
