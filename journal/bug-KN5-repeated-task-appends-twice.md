# KN5: a task that Dask ran again appended twice

**Found by** the developers, who admitted it.

**How it showed.** A worker died just after its task's append, and the repeat added the rows again. So did `retries=`, and an `update` was made twice in the same way.

**Cause.** Nothing told a repeat from a first run.

**Fix.** Before such a commit, a task leaves its id in the scheduler's record of the task. A later run asks the pool for that outcome, which refuses a commit that is still open. If it was committed, the repeat raises `NotRepeatable`.

**Tests.** `tests/datasets/test_rerun_tasks.py`.

**Cost.** One call to the scheduler for a task's first append or update. A repeat is also refused if its `update` would have done no harm twice, or if it would only append what is missing.

| Option | Why not |
|---|---|
| A receipt named for the task's key | A task that is submitted anew has the same key. |
| A receipt named for the scheduler's record | It leaves a hidden array for each task, for a day. |
| Skip the repeat's commit | A task that takes its work from a queue or a clock has other rows the second time, and they would be lost. |

A read and an assignment, as in `a[:] = a[:] + 1`, look like any assignment, and are made again.
