# DS99: restoring one variable took its dataset's attributes back

**Found by** an independent tester of the operator's tools.

**How it showed.** After `saltpan restore ds/w`, the dataset had lost a `doi` that was saved since the snapshot. The next edit erased its last copies.

**Cause.** Every variable carries its group's attributes, and the last one decides. The restored one carried the old ones.

**Fix.** If any variable of a group stays, the restored ones are given the group's present attributes.

**Test.** `tests/regressions/test_restores.py`: `restoring_one_variable_keeps_the_datasets_attributes`.

**Cost.** Such a restore reads the attributes of the group's arrays. A whole dataset that has gained a variable keeps its present attributes too, as it did before, and the warning now says so. A snapshot does not tell whether it had the whole group, and the old attributes can still be read from it, while newer ones would be lost.
