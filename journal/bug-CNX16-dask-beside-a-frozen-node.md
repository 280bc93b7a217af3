# CNX16: Dask computations hung on a frozen node

**Found by** an independent tester (a model).

**How it showed.** They waited without end.

**Cause.** A call to a frozen node does not fail, and only failures were looked at.

**Fix.** A call that waits, and an open view, start a review too. See [the rule](dask-failover.md).

**Tests.** `tests/datasets/test_dask_beside_a_frozen_node.py`.

**Cost.** A worker asks its node every 2 s while a task waits or has a view. A load that keeps the GIL stops the whole worker, and is left to Dask's `worker-ttl`.
