# DS123: a dataset that was persisted twice lost its version (partly open)

**Found by** an independent tester (a model).

**How it showed.** After a write, its tasks raised `Unavailable`.

**Cause.** The version went with the first futures, although their tasks were still needed.

**Fix.** Once futures are dropped, the client asks the scheduler each second until their tasks have ended.

**Tests.** `tests/datasets/test_dask_clusters.py`: `a_dataset_that_is_persisted_twice_*`.

**Cost.** A cancelled computation keeps its version a second longer.

A chunk that Dask loses after the computation has ended still lacks its version, for the reason in [the first entry](bug-DS123-persist-lets-the-version-go.md). `a_persisted_chunk_that_is_lost_*` is expected to fail.
