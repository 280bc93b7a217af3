# XR8: a quick restart failed a Dask write

**Found by** an independent tester (a model).

**How it showed.** The write raised `Unavailable` with all nodes up.

**Cause.** A task whose node was back was neither moved nor repeated.

**Fix.** A node says for how long it has served. If that is less than the work has taken, the task runs again. See [the rule](dask-failover.md).

**Tests.** `tests/datasets/test_dask_under_faults.py`: `a_write_outlives_the_quick_restart_*`.

**Cost.** A task that was indexing an array starts again from its beginning.
