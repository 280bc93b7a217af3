# EXT3: a team job with a reused Slurm id was COMPLETED without running

**Found by** an independent tester (a model).

**How it showed.** After the controller had lost its state, `saltpan run` refused the new job 1. `team.sbatch` then asked how job 1 had ended, was told of the old one, and exited with 0. With the same command line, a new job carried a cancelled one on.

**Cause.** A record was named by the bare id, and nothing in it said which job had had that id.

**Fix.** The record keeps the job's cluster, submit time and count of requeues. Another job's record is renamed to `earlier-N-ID`, and `job --check` ignores it. `team.sbatch` believes only `srun` if the record had finished before, as when a script calls it twice. See [whose variables and whose record](whose-job-this-is.md).

**Cost.** One `scontrol show job` for each launcher, or for rank 0 of a plain `srun`. The plan has a new field, which release 0.4 ignores.

**Tests.** `jobs/test_reused_ids.py`; `slurm/team_scenarios.py`, `test_a_second_team_that_is_refused_fails_its_script`.
