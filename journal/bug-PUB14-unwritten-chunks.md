# PUB14: unwritten chunks were imported as another variable's values

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A netCDF-4 variable without filling had chunks that were never written. The pool got whatever was in the importer's memory.

**Cause.** HDF5 leaves the buffer untouched there, and it came from `np.empty`.

**Fix.** The buffer starts as the variable's `_FillValue`, or netCDF's default, so those elements read as missing.

**Test.** `tests/transfer/test_awkward_sources.py`: `test_unwritten_chunks_of_a_variable_with_no_fill_are_not_other_values`.

**Cost.** One more pass over each buffer.
