# APP2: a rerun task's thread appended twice

**Found by** an independent tester (a model).

**How it showed.** On a cluster with `processes=False`.

**Cause.** There a task's thread could not be told from the client's.

**Fix.** A wrapper of `Thread.start` notes which threads tasks start.

**Tests.** `datasets/test_rerun_tasks.py`.

**Cost.** Python 3.11 raised no audit event for it, so that wrapper is needed, in processes that have imported `distributed`.
