# REV1: an inherited count of requeues made steps twice

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A job whose submitter had been requeued made 14 steps for 10 after its own requeue.

**Cause.** Slurm never clears `SLURM_RESTART_COUNT`, so both runs saw 1. Without a launcher, the second took a new record. With one, it had the same launch id, and read no checkpoint.

**Fix.** Ranks always read the checkpoint. A launch's id includes the port of its `srun`. Without a launcher, rank 0 asks `scontrol` for the count if the variable is set; with no answer, a run that may be a repeat is refused.

**Cost.** One read for each rank at its start, and up to two calls of `scontrol` for each run.

**Tests.** `jobs/test_identity.py`, `test_an_inherited_count_of_requeues_makes_no_step_twice`, `test_launchers_that_get_the_same_id_again_carry_the_job_on`.
