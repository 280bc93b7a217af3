# DS142: delayed writes failed with the oldest versions of Dask that are allowed

**Found by** an independent tester of [DS136](bug-DS136-slow-chunk-of-a-failed-write.md)'s fix, which had caused it.

**How it showed.** With Dask 2025.1 to 2025.3, computing a delayed write of a new variable raised `AssertionError`.

**Cause.** Those cannot take an `ArraySliceDep` in `map_blocks`, nor join results that are `None`.

**Fix.** A chunk looks its place up by its `block_id`, and returns an empty array. The tester wrote this, and a developer checked it.

**Test.** `test_a_delayed_write_gives_map_blocks_no_argument_that_dask_2025_1_cannot_take`, in `tests/datasets/test_late_chunks.py`. CI has only the locked Dask, so it guards only the first cause.
The tester's cases also passed on Dask 2025.1.0. There, one older test of that file timed out on a draft of this fix, waiting for a slow chunk; why was not settled.

**Cost.** None.
