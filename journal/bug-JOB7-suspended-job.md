# JOB7: a suspended job gave up

**Found by** an independent tester (a model).

**How it showed.** After 65 s of suspension, the launcher said that it had lost the pool.

**Cause.** Its silence was measured by a clock that ran meanwhile.

**Fix.** Silence counts only from when the launcher last began to run.

**Cost.** None.

**Tests.** `test_a_suspended_job_goes_on`.
