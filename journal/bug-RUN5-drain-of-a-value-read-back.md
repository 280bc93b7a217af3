# RUN5: a drain ended a job that read a value back over two loops

**Found by** an independent tester (a model), in the first version of the [check of a restart](checking-a-restart.md).

**How it showed.** With `day = team.state.get("day", 0)` and a call between two loops, a drain led to `NotRepeatable` with no warning.

**Cause.** The forecast excused every value from the state, but a restart refuses one that may be read between loops.

**Fix.** The forecast has the same rule, so the job warns and the drain waits.

**Cost.** After a crash such a job is still refused, even if the call does not read the value, until it calls `team.transient`.

**Tests.** `jobs/test_variables.py`, the case `read back, and used between loops`.
