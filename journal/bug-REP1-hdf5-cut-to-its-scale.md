# REP1: an import cut an HDF5 dataset to the length of its dimension scale

**Found** by an independent tester (a model). (3, 9) became (3, 8) with status 0. So did a field in groups that numbered their dimensions alike.

**Cause.** libnetcdf gives a variable its scales' lengths, and the import never compared the dataset's own.

**Fix.** `transfer/_scales.py` compares the two. A file that does not fit netCDF's model is read with h5py (`_irregular_hdf5.py`). See [second-readers](second-readers.md).

**Cost.** One more look at each dataset when a file is opened. The extra `netcdf` needs h5py.

**Test.** `transfer/test_second_readers.py::test_rep1_*`, and `test_random_hdf5_files_read_as_h5py_reads_them`.
