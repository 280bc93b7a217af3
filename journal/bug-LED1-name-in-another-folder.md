# LED1: `--name` carried on another folder's job

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** The same command in another folder made 10 of its 30 steps, and exited with 0.

**Cause.** The record had a digest of the command's words alone.

**Fix.** It has one of the folder too, and a later launch must match.

**Cost.** A job must be carried on from the same path. Older records have no folder, and are not checked.

**Tests.** `jobs/test_identity.py`, `test_a_name_does_not_carry_on_another_folders_job`.
