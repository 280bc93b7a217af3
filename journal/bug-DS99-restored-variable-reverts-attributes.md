# DS99: restoring one variable took its dataset's attributes back

**Found by** an independent tester of the operator's tools.

**How it showed.** After `saltpan restore ds/w`, the dataset had lost a `doi` that was saved since the snapshot. The next edit erased its last copies.

**Cause.** Every variable carries its group's attributes, and the last one decides. The restored one carried the old ones.

**Fix.** If any variable of a group stays, the restored ones are given the group's present attributes.

**Test.** `tests/regressions/test_restores.py`: `restoring_one_variable_keeps_the_datasets_attributes`.

**Cost.** Such a restore reads the attributes of the group's arrays.

## What is left

A whole dataset that has gained a variable since keeps its present attributes, as it did before, and the warning now says so. To bring the old ones back, the restore would have to
overwrite those of the variable that stays. But neither a snapshot nor a backup records whether it had the whole group, so that would lose newer attributes whenever it had one variable.
No such fix was built. The old ones can still be read from the snapshot. `restoring_a_dataset_that_has_gained_a_variable_*` is expected to fail.
