# IMP9: a short source of an HDF5 dataset was imported as zeros

**Found by** an independent tester (a model).

**How it showed.** A virtual dataset over a source with too few steps, or a dataset with a truncated external file, was imported with zeros and exit status 0.

**Cause.** The check of PUB6 only opened each source, and did not know external storage.

**Fix.** Each source must give as many values as its mapping takes, and each external file must reach the end of its part.

**Test.** `transfer/test_short_sources.py`.

**Cost.** HDF5 is asked about each variable of a netCDF-4 file when the file is opened.
