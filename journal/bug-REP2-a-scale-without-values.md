# REP2: an import died of SIGSEGV on an HDF5 scale with no values

**Found** by an independent tester (a model). There was no message, and `--drop` did not help.

**Cause.** libnetcdf takes the first length of a scale that has no axis.

**Fix.** The scales are looked at before libnetcdf opens the file, which then goes the way of [REP1](bug-REP1-hdf5-cut-to-its-scale.md). Such a scale names its axis.

**Cost.** One more opening of each HDF5 file.

**Test.** `transfer/test_second_readers.py::test_rep2_*`.
