# REV2: one task requeued a whole job array

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A crash under an array's last task ran the finished ones again, so a sum was 122 for 111.

**Cause.** That task has the array's own id, which to `scontrol requeue` means every task.

**Fix.** `job.sbatch` names that task as `ID_TASK`. It also takes its count of restarts from `scontrol`.

**Cost.** None.

**Tests.** `jobs/test_identity.py`, `test_the_script_requeues_only_its_own_task_of_an_array`.
