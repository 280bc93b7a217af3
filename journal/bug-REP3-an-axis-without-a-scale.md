# REP3: an HDF5 file with a scale on only some axes, or in a sibling group, could not be imported

**Found** by an independent tester (a model). The error was a bare `AttributeError`.

**Cause.** netCDF4 finds no dimension for such an axis.

**Fix.** The file goes the way of [REP1](bug-REP1-hdf5-cut-to-its-scale.md). netCDF4's half-open handle is closed, since it kept the file locked.

**Cost.** None.

**Test.** `transfer/test_second_readers.py::test_rep3_*`.
