# FIL9: a task of `srun` skipped the renewal of its own export

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A task other than the first repeated `export --overwrite`, printed "helped" and left the old values.

**Cause.** It took the mark of its own earlier export for a leader's. The mark named only the command and the Slurm step.

**Fix.** The mark also says whether the first task made it, at which version, and with which names and attributes. With `--overwrite`, or on another task's file, it counts only while none of that has changed. On a backup only the first task's counts.

**Test.** `transfer/test_export.py::test_a_task_of_srun_renews_an_export_that_is_out_of_date` and `test_a_task_of_srun_does_not_take_its_own_old_copy_for_a_leaders`.

**Cost.** With `--overwrite`, a helper that missed its leader exports again if the dataset has changed meanwhile, or fails if it was given `--helper`.
