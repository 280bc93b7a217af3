# DS111: a task that was given up still wrote through nested helpers, and to attributes

**Found by** an independent tester, who attacked [DS92](bug-DS92-late-transaction-of-a-task.md)'s fix.

**How it showed.** The scheduler dropped a worker, and the array was overwritten. The worker's task then wrote over that from a thread of its forked child, from a child of its thread, and by `attrs`.

**Cause.** A thread counted as a task's only while the worker ran in the main thread, and after a fork the main thread is the one that forked. An edit of attributes takes no lock, and so never asked the scheduler.

**Fix.** A child inherits the worker that was responsible for the thread that forked it, for all its threads. One that imports saltpan only after the fork takes the worker that was running a task then. An edit of attributes asks between reading them and its commit, which is refused if they have changed.

**Test.** `tests/datasets/test_datasets.py`: `a_task_that_was_given_up_changes_nothing_by_nested_helpers_or_attrs`.

**Cost.** A round trip to the scheduler for each such write or edit. The threads of a child that outlives its worker can write no more, like its first thread.
