# XR15: a Dask block of another shape was skipped or broadcast

**Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it.

**How it showed.** An empty block left its range as it was, and a block of one row filled all of it.

**Cause.** `dask.array.store` skips empty blocks, and an assignment broadcasts.

**Fix.** `Source.chunks` checks each block's shape before any task stores it.

**Tests.** `tests/datasets/test_changed_values.py`: `a_block_must_have_the_shape_*`.

**Cost.** One more layer in the graph.
