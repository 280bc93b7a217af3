# APP4: a Dask scheduler needed a node

**Found by** an independent tester (a model).

**How it showed.** Every computation failed as its graph was loaded.

**Cause.** A pickled pool connected at once.

**Fix.** In a scheduler it does not connect.

**Tests.** `datasets/test_rerun_tasks.py`.

**Cost.** None.
