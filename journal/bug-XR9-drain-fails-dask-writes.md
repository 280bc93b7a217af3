# XR9: every Dask write failed beside a drained node

**Found by** an independent tester (a model).

**How it showed.** The worker stayed, and failed each chunk.

**Cause.** A node that accepted a connection counted as serving.

**Fix.** See [the rule](dask-failover.md).

**Tests.** `tests/datasets/test_dask_under_faults.py`: `a_write_moves_off_a_worker_whose_node_is_drained`.

**Cost.** The worker does not come back if the drain is cancelled.
