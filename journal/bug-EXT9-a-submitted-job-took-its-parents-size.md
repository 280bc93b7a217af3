# EXT9: a job that a rank submitted took its parent's number of tasks

**Found by** an independent tester (a model).

**How it showed.** The only process of a batch job was told that it was rank 0 of 2. It filled 4 of 8 rows, and Slurm said COMPLETED.

**Cause.** `sbatch` passes `SLURM_STEP_ID` and `SLURM_STEP_NUM_TASKS` on, and Slurm does not clear them in a batch script.

**Fix.** A step's variables count only if Slurm's task, which `SLURM_TASK_PID` names, is not the job's script. `team.sbatch` also drops an inherited `SLURM_NTASKS`, which put all ranks on one machine. See [whose variables and whose record](whose-job-this-is.md).

**Cost.** A few reads of `/proc` when a team forms.

**Tests.** `slurm/team_scenarios.py`, `test_a_job_that_a_rank_submits_has_its_own_teams[srun]`.
