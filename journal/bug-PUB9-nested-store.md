# PUB9: an old nested Zarr store was imported as all missing

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Its chunks were `0/0`, and its `.zarray` had no `dimension_separator`.

**Cause.** Zarr takes a chunk that it cannot find for unwritten, and nothing looked into an array's folder.

**Fix.** Whatever in that folder is named like a chunk must have the form that the array's own key encoding gives, or the import is refused.

**Test.** `tests/transfer/test_awkward_sources.py`: `test_chunks_that_the_metadata_does_not_name_are_not_passed_over`.
