# DS107: a new Dask worker whose node was down hung the computation

**Found by** an independent tester, with the record checker.

**How it showed.** After a power cut a worker logged "Failed to deserialize". It neither closed nor failed, and the computation waited for ever.

**Cause.** Unpickling an array connected to the pool, and raised if it could not. A worker unpickles what another sends it outside any task, so the tasks that needed the array never ran.

**Fix.** In a worker's process such an array is loaded anyway, and connects when it is used. The error then comes in a task, which moves to another worker, or raises on the last one. Other processes raise at once, as before.

**Tests.** `tests/datasets/test_datasets.py`: `a_worker_whose_node_died_before_its_first_task_hangs_no_job` and `an_array_that_reached_a_worker_while_its_node_was_down_works_later`.

**Cost.** A worker on a machine that has no node of the pool is taken for one whose node has died, and closes when it first indexes an array.
