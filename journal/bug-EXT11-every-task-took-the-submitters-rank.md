# EXT11: every task of a job that an MPI rank submitted took that rank's number

**Found by** an independent tester (a model).

**How it showed.** Both tasks of `srun` were rank 0 of 2, so half of the rows were written twice and half never. Slurm said COMPLETED.

**Cause.** The inherited `OMPI_COMM_WORLD_RANK` was believed before `srun`'s own variables. `PMI_RANK` had the same hole.

**Fix.** MPI's variables count only if they were set below Slurm's task, or if the socket of `PMI_FD` is open. See [whose variables and whose record](whose-job-this-is.md).

**Cost.** As EXT9.

**Tests.** `slurm/team_scenarios.py`, `test_a_job_that_a_rank_submits_has_its_own_teams`, the cases `open_mpi` and `mpich`.
