# LBL2: a repeated task's subtasks appended again (partly open)

**Found by** an independent tester (a model).

**How it showed.** A retry doubled their rows.

**Cause.** Dask does not record which task submitted another.

**Fix.** A pool that a task pickles into a graph carries that task's run. The subtask records its commit with that task too.

**Tests.** `datasets/test_rerun_tasks.py`.

**What is left.** A subtask that calls `connect` gets nothing of ours from its parent. Blaming every task that runs meanwhile would refuse unrelated retries.
