# LBL9: the last Dask worker did not wait for its node

**Found by** an independent tester (a model).

**How it showed.** A clean restart of 10 s failed its reads.

**Cause.** Tasks waited 2 s, whether or not they could move.

**Fix.** A worker that stays waits for `SALTPAN_RESTART_WAIT`, and runs the task again.

**Tests.** `datasets/test_dask_last_worker.py`.

**Cost.** If the node stays away, the error comes after that wait.
