# DS123: a persisted dataset let its version go (partly open)

**Found by** an independent tester of the clients and connectors.

**How it showed.** After `ds = xr.open_dataset(...).persist()` on a busy cluster, another job appended. The tasks that had yet to run raised `Unavailable`. No value was wrong.

**Cause.** Only the lazy graph kept the version, and a persisted dataset has futures in its place.

**Fix.** When a client sends a graph to its scheduler, it keeps the graph's versions until those futures have finished, failed, or been cancelled or dropped.
Dask has no hook for that, so the futures are taken from the frame of the client's call. With a Dask that has no such frame, nothing is kept.

**Tests.** `test_a_persisted_dataset_keeps_its_version_until_it_is_computed` and `test_a_computation_that_is_given_up_lets_its_version_go`, in `tests/datasets/test_dask_clusters.py`.

**Cost.** A version stays for as long as a computation that reads it waits or runs.

## What is left

The version goes too early if those futures are dropped while other tasks still need their results, as when a dataset is persisted twice, or if Dask computes a finished chunk again after it has lost a worker.
`test_a_dataset_that_is_persisted_twice_keeps_its_version` is expected to fail.

Keeping it for as long as the futures live, or in a variable's `encoding`, was rejected: a loop that keeps one small result a step would keep every version, and fill the flash.
Workers cannot keep it either, since they see a task only when it is due.
