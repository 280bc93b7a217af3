# KN5: a frozen Dask task appended behind its repeat

**Found by** the developers, who admitted it; an independent tester (a model) showed it.

**How it showed.** A worker froze after the scheduler's answer, and was given up. The computation finished with [1, 2, 3], and the worker then added them again.

**Cause.** An append had no lock and no condition.

**Fix.** It depends on a token of its worker, which the repeat deletes: [late appends](late-appends.md).

**Tests.** `tests/datasets/test_late_appends.py`: `a_worker_that_froze_after_it_asked_*`.

**Cost.** For each append or batch in a task, a listing and a question to the scheduler. One empty hidden array for each worker, for a day.
