# PUB6: a missing source of a virtual dataset was imported as zeros

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** One of three files behind an HDF5 virtual dataset had been moved away. The import ended with 0.

**Cause.** HDF5 gives the fill value for a source that it cannot open, and has no call that tells.

**Fix.** `transfer/_virtual.py` opens each source, and its own sources, where HDF5 would look, before and after the reading. libnetcdf 4.10 gives `NC_UNKNOWN_STORAGE` for such a variable, and not `NC_VIRTUAL`.

**Test.** `tests/transfer/test_awkward_sources.py`: `test_a_virtual_dataset_needs_all_its_sources`.

**Cost.** Sources that are named by a `%b` pattern are refused, since a gap there cannot be seen.
