# RBK7: a team job failed when its last machine was drained

**Found by** an independent tester (a model).

**How it showed.** `scontrol update State=DRAIN` of the only machine of a `team.sbatch` job left it `FAILED`.

**Cause.** The team left its node and found no other. Nothing told that end from the program's own failure, and the script never requeued.

**Fix.** Such a job stops with status 75, `EX_TEMPFAIL`. `saltpan job --check` gives the same if the pool does not answer. If every machine that answers says 75, the script requeues the job, up to five times.
Staying on the drained node was not chosen, since the operator would then wait for the whole job.

**Cost.** That status was 1. A program that itself exits with 75 is requeued too.

**Tests.** `test_a_team_job_is_requeued_if_its_last_machine_is_drained`.
