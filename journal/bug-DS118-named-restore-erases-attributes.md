# DS118: a backup of one variable erased its dataset's newer attributes

**Found by** an independent tester of the fix of [DS116](bug-DS116-one-variables-snapshot-erases-attributes.md), which had missed it.

**How it showed.** One variable was backed up from a snapshot, and restored by its dataset's name. The dataset lost a `doi` that it had gained since.

**Cause.** Where nothing recorded what a snapshot or a backup was taken of, the name in the restore was believed.

**Fix.** New ones record it. An older one with a single variable is never taken for the whole dataset.

**Tests.** `a_format_6_snapshot_of_one_variable_erases_no_attributes` in `tests/operations/test_old_formats.py`, and `attributes_go_back_only_with_the_whole_dataset` in `tests/restores/test_restores.py`.

**Cost.** Naming the dataset no longer gets round what is left of [DS99](bug-DS99-restored-variable-reverts-attributes.md#what-is-left), which loses nothing.
