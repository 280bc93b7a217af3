# JOB6: a write after `finish` was dropped

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A crash after `step.finish()` left 250 of a result's 1,000 cells at zero, and the job succeeded.

**Cause.** A restart skips the whole loop, and with it the rest of the last body, which was no part of the step.

**Fix.** `finish` looks at the code that follows it in the body. If that does more than print or assign, the commit says so, and a restart is refused. So is a `break` that avoids an `else`. Refusing the write itself would not do: the crash may come before it.

**Cost.** Such a job cannot be restarted from then on, unless it calls `team.transient("step.finish")`. C and Fortran promise this in their declaration, unchecked.

**Tests.** `jobs/test_variables.py`, the cases with `finish`.
