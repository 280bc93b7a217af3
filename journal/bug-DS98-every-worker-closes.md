# DS98: every Dask worker closed when their nodes restarted together

**Found by** an independent tester, with the record checker.

**How it showed.** After a power cut three workers closed within 30 ms, and the computation waited for ever.

**Cause.** A worker whose node was gone closed if any worker reached the pool. By then the nodes were back, so it counted itself, and others that were about to close.

**Fix.** It counts only other workers that have not decided to close, and stays if its own node is back once they have answered. Its task then raises, as after any restart.

**Test.** `tests/datasets/test_datasets.py`: `a_restart_of_every_workers_node_leaves_a_worker`.

**Cost.** One more attempt to connect before a worker closes.
