# K115: a paused rank wrote to files after its job had gone on

**Found by** an independent tester (a model).

**How it showed.** A frozen machine woke after the job had finished elsewhere. Its rank added the line of step 2, and put that step's file over the last one's.

**Cause.** Only the pool was fenced. The preloaded library never asked whether its attempt was still the job's.

**Fix.** A restart raises a mark beside the undo log, which the library reads before each change of a name, and before a write if its last look is 0.1 s old. A file that the step had mapped is replaced and not rewritten. See [ending an attempt](ending-an-attempt.md).

**Cost.** A restart takes 0.1 s longer, and leaves a small file. A write costs a read of the clock, and a change of a name two opens.

**Tests.** `jobs/test_earlier_attempts.py`, `test_a_paused_rank_changes_no_file_after_its_job_has_gone_on`.
