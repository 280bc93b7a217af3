# ADM7: a task helped with another target

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A task that was to back up to `ocean` helped another's backup to `ocean.copy`, and exited with 0 having made nothing.

**Cause.** It found its leader by the start of a folder's name, and the target was no part of the command's digest.

**Fix.** The digest has the target's name.

**Test.** `transfer/test_export.py::test_a_helper_does_not_work_for_another_target`.

**Cost.** None.
