# TRY10: between saves, a job could not add a variable to its dataset

**Found by** an independent tester (a model), in the fix of SIB2. `write_dataset(mode="a")` in `repeatable()` raised `NotRepeatable`.

**Cause.** Its revision expects the other variables' lengths, and the check took that for a reliance on their bytes.

**Fix.** An expected length is refused only for an array that unsaved steps have appended to. That costs nothing.

**Test.** `jobs/test_unsaved_footprint.py::a_job_adds_a_variable_beside_one_with_unsaved_writes`.
