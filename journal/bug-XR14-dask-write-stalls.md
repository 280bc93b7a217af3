# XR14: a Dask write stalled for a minute on a dead node

**Found by** an independent tester (a model).

**How it showed.** A worker's node died while another worker kept its GIL.

**Cause.** Each failing task gave up its thread, so more tasks began, and each waited for an answer from every worker.

**Fix.** A worker's tasks share one review, and the first other worker's answer is enough. See [the rule](dask-failover.md).

**Tests.** `tests/datasets/test_dask_under_faults.py`: `a_write_does_not_wait_a_minute_*`.

**Cost.** None.
