# REV4: a finished job was FAILED

**Found by** an independent tester (a model).

**How it showed.** `team.sbatch` failed although its job had finished.

**Cause.** It asked only the node of its first machine, which was the lost one.

**Fix.** If that check fails, the other machines are asked.

**Cost.** One more `srun` for a job that has failed.

**Tests.** `test_a_finished_team_job_is_completed_whichever_node_it_lost`.
