# REP6: an import read past the end of a short Blosc chunk

**Found** by an independent tester (a model). It stored stray memory as values, or died of SIGSEGV.

**Cause.** numcodecs gives Blosc no length of its input.

**Fix.** `transfer/_checked_zarr.py` checks before each Blosc, also inside shards. That compares the frame with the length in its header. An error of a single file's import now names the file.

**Cost.** One more call for each chunk.

**Test.** `transfer/test_second_readers.py::test_a_chunk_that_is_cut_short_is_never_taken_for_values`.
