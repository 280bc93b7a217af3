# DS99: restoring one variable took its dataset's attributes back

**Found by** an independent tester of the operator's tools.

**How it showed.** After `saltpan restore ds/w`, the dataset had lost a `doi` that was saved since the snapshot. The next edit erased its last copies.

**Cause.** Every variable carries its group's attributes, and the last one decides. The restored one carried the old ones.

**Fix.** If only a part of a group is restored, the restored variables are given its present attributes. If all of it is, the variables that stay are given the old ones, in the same commit, and keep their dimensions and their rank as coordinates.
The first fix did only the former, for any restore: see [DS104](bug-DS104-restore-takes-a-strays-attributes.md).

All of a group is restored if the name that is asked for covers it, and the snapshot or the backup was taken of all of it. A backup now records that, as `depth`. A snapshot does not, but it is taken of one name, so it has
the whole of any group in which it has two variables or subgroups. One that has a single one counts as whole if every other array there is newer than the snapshot, and the group is named.
An older backup, or a backup of a snapshot, that has a single one counts as whole if the group is named.

A user who may not write a variable that stays may not change the group's attributes either. The data is restored, and the warning says that the group keeps them.

**Tests.** `tests/regressions/test_restores.py`: `restoring_one_variable_keeps_the_datasets_attributes`, `attributes_go_back_only_with_the_whole_dataset`, and those near them.

**Cost.** A restore reads the attributes of the arrays of its groups. A whole one overwrites the newer global attributes in the variables that stay too. Each entry of a manifest has one more field, which older releases ignore.

## What is left

A dataset that had a single array, with no coordinate, keeps its present attributes if it has more now, and the restore does not name it. The warning says so. The snapshot and the live arrays are then the same
as if the snapshot had been taken of one variable of a larger dataset, where going back would lose newer attributes for good. The same goes for a root with a single subgroup, and for the backups above. No code can tell
for the snapshots that exist. New ones would have to record their name, which changes the directory's format and the protocol, and that was not built.
Guessing from the arrays' ages was tried, and [lost attributes](bug-DS116-one-variables-snapshot-erases-attributes.md).
`restoring_a_dataset_that_has_gained_a_variable_*` and `a_replaced_dataset_of_one_array_*` are expected to fail.
