# DAT7: a delayed write failed in a task's own threads

**Found by** an independent tester (a model).

**How it showed.** `compute(scheduler="threads")` in a cluster's task raised `KeyError`. No release had it.

**Cause.** The fix of KN5b asked the worker for the key of a thread that was not the worker's.

**Fix.** Such a thread has only the gate of its local computation.

**Tests.** `tests/datasets/test_late_appends.py`: `a_task_computes_a_delayed_write_by_itself`.

**Cost.** None.
