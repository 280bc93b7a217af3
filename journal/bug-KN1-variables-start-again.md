# KN1: a restart gave variables their first values

**Found by** the documents' own admission. An independent tester (a model) reproduced it at `bfc7fe74`.

**How it showed.** With `day += 1` and `u, v = v, u` in its loop, a job committed 265 after a crash and 245 after a drain, for 465, and exited with 0.

**Cause.** Only `team.state` was restored, and nothing looked at anything else.

**Fix.** Each step commits digests of the variables that steps have changed, and a restart must match them or raises `NotRepeatable`. A drain waits for such a job. C and Fortran restart only after `saltpan_declare_restartable`. See [Checking a restart](checking-a-restart.md).

**Cost.** About 1 ms a step, and 0.1 s for each GiB of writable arrays. Timers and work buffers need `team.transient`. C and Fortran programs need one more call.

**Tests.** `jobs/test_variables.py`, `jobs/test_generated_programs.py`, `test_a_drain_waits_for_a_job_that_a_restart_would_end`, `test_a_team_is_carried_on_only_once_it_is_declared_restartable`.
