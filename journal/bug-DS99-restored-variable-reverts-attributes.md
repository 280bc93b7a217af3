# DS99: restoring one variable took its dataset's attributes back

**Found by** an independent tester of the operator's tools.

**How it showed.** After `saltpan restore ds/w`, the dataset had lost a `doi` that was saved since the snapshot. The next edit erased its last copies.

**Cause.** Every variable carries its group's attributes, and the last one decides. The restored one carried the old ones.

**Fix.** If only a part of a group is restored, the restored variables are given its present attributes. If all of it is, the variables that stay are given the old ones, in the same commit, and keep their dimensions and their rank as coordinates.
The first fix did only the former, for any restore: see [DS104](bug-DS104-restore-takes-a-strays-attributes.md).

All of a group is restored if the name that is asked for covers it, and the snapshot or the backup was taken of all of it. Both now record how many parts the name had that they were taken of, as their depth.
All their arrays lie under that name, so this tells it. A backup of a snapshot records the greater of the two depths.

Those of older releases have no depth, nor has a new backup of such a snapshot. But each was taken of one name, so it has the whole of any group in which it has two variables or subgroups.
One that has a single one never counts as whole: see [DS116](bug-DS116-one-variables-snapshot-erases-attributes.md) and [DS118](bug-DS118-named-restore-erases-attributes.md).

A user who may not write a variable that stays may not change the group's attributes either. The data is restored, and the warning says that the group keeps them.

**Tests.** `tests/restores/test_restores.py`: `restoring_one_variable_keeps_the_datasets_attributes`, `attributes_go_back_only_with_the_whole_dataset`, and those near them.
`tests/operations/test_old_formats.py`: `a_format_6_snapshot_of_one_variable_erases_no_attributes`, on a pool that d637109 wrote. In the directory: `a_snapshot_keeps_and_pays_for_the_depth_of_its_prefix_unless_format_6_took_it`.

**Cost.** A restore reads the attributes of the arrays of its groups. A whole one overwrites the newer global attributes in the variables that stay too. Each entry of a manifest has one more field, which older releases ignore.
Format 7 has one more table, for which a snapshot's owner pays 64 bytes; entries of older formats record and pay nothing. A restore or a backup of a snapshot asks one more question, in the nodes' protocol 6.
It is a new call in the local protocol too, which is therefore 6 as well: a program with an older library is turned away.

## What is left

Only snapshots from before format 7, backups of those, and backups by older releases. A dataset that had a single array there, with no coordinate, keeps its present attributes if it has more now.
The warning says so. The same goes for a root with a single subgroup.

No fix is possible for these, since what they were taken of was not kept. The snapshot and the live arrays are the same as if it had been taken of one variable of a larger dataset, where going back would lose newer attributes for good.
`tests/formats/snapshots.py` makes one of each. Guessing from the arrays' ages was tried, and [lost attributes](bug-DS116-one-variables-snapshot-erases-attributes.md).
`a_format_6_snapshot_of_a_dataset_of_one_array_brings_its_attributes_back` is expected to fail.
