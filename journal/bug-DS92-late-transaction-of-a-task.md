# DS92: a task that was given up overwrote later commits by any way but an assignment

**Found by** an independent tester, as a suspicion that a developer then reproduced.

**How it showed.** The scheduler dropped a worker, and the array was overwritten. The worker's task then wrote over that, by `write`, `update`, `copying` and a region of `write_dataset`. So did its thread, its forked child and a coroutine.

**Cause.** [DS76](bug-DS76-late-task-of-dask-array-store.md)'s question to the scheduler was part of the assignment, and needed the worker's event loop.

**Fix.** Every transaction that takes locks asks once it has them, but for the chunks of `write_dataset`, which have [a fence of their own](bug-DS20-late-dask-task.md). A coroutine, a child and a thread ask over a new connection. A thread counts as a task's if its process is a worker's own, and a task is running.

**Tests.** `tests/datasets/test_datasets.py`: `a_task_that_was_given_up_overwrites_nothing_in_any_way`, `the_helpers_of_a_task_write_*`.

**Cost.** A round trip to the scheduler for each such transaction, and outside the task's own thread a connection too. A program that a task starts with `exec` is no part of Dask, and is not checked. Nor is `Array.append`, which overwrites nothing: a task that Dask runs twice appends twice.
