# DS76: a task of `dask.array.store` overwrote later commits

**Found by** an independent tester of the clients and connectors.

**How it showed.** A worker was frozen, and its chunk was stored by another. The call returned, and the array was overwritten. When the worker woke, it stored its chunk again.

**Cause.** [DS20](bug-DS20-late-dask-task.md)'s fence is part of `write_dataset`. `dask.array.store` makes plain assignments.

**Fix.** An assignment in a task of `distributed` takes its lock, and then asks the scheduler whether it still has that worker. If not, it raises `Unavailable`. A repeat that starts later needs the same lock, so it cannot commit first.

**Tests.** `tests/datasets/test_datasets.py`: `a_task_of_dask_array_store_that_was_given_up_*`, `a_tasks_child_and_a_coroutine_can_assign`.

**Cost.** One round trip to the scheduler for each assignment in a task, and a small one takes its lock in a log entry of its own. Storing 400 small chunks took 5.2 s instead of 4.0 s, in one run on a busy machine. [DS92](bug-DS92-late-transaction-of-a-task.md) extends it to other transactions, coroutines, threads and forked children.
