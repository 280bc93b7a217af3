# REV3: a job that a rank submitted took itself for that rank

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** It skipped all its steps and succeeded, or its writes raised `TeamBroken`.

**Cause.** `sbatch` passed the rank's variables on, and nothing checked the fence for a loop that was skipped.

**Fix.** The variables carry the id of their allocation, and are ignored in any other. A rank takes committed steps from a checkpoint only while its attempt is the running one.

**Cost.** One look-up for each rank at a restart.

**Tests.** `jobs/test_identity.py`, `test_a_ranks_variables_are_no_other_jobs`.
