# JOB4: a name for a value in the state was wrong between loops

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Yearly sums that were read between loops were 0 after a restart, and a copy after a spin-up had the next loop's steps too.

**Cause.** Only reads through the dict were watched, and the checkpoint has only the newest state.

**Fix.** After each skipped loop, the variables that may be read before the next must be as they were then.

**Cost.** Such a job is refused. It should keep each year's sum in the state, inside a step.

**Tests.** `jobs/test_variables.py`, the cases `years`, `spin-up` and `one name in two loops`.
