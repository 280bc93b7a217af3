# REP7: an import took a shard of no bytes for unwritten values

**Found** by an independent tester (a model). It ended with 0. A second tester found the same (GRD7).

**Cause.** Zarr takes an empty read for an absent one.

**Fix.** `CheckedStore` raises for an empty object, a range that is cut short, and a folder in a chunk's place. An index in place names a shard that lacks a chunk of its own index.

**Cost.** One `stat` for each absent chunk.

**Test.** `transfer/test_second_readers.py::test_a_chunk_that_is_cut_short_is_never_taken_for_values`.
