# DS122: a task's own calls did not leave a dead node

**Found by** an independent tester (a model).

**How it showed.** `with array.write()` raised `Unavailable`, although other workers were sound.

**Cause.** Only listed calls moved a task, since a repeat could double an append.

**Fix.** Such a repeat [is refused](bug-KN5-repeated-task-appends-twice.md), so any call can move it. See [the rule](dask-failover.md).

**Tests.** `tests/datasets/test_dask_clusters.py`: `a_task_moves_off_a_worker_whose_node_has_died[view]`.

**Cost.** None.
