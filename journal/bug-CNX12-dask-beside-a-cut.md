# CNX12: Dask computations failed beside a node that was cut off

**Found by** an independent tester (a model).

**How it showed.** Each raised `Unavailable`.

**Cause.** A node that accepted a connection counted as serving.

**Fix.** See [the rule](dask-failover.md).

**Tests.** `tests/datasets/test_dask_beside_a_cut.py`.

**Cost.** While the whole pool is down, a task's error comes up to 20 s later.
