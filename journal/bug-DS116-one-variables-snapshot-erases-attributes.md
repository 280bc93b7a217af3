# DS116: a snapshot of one variable erased its dataset's newer attributes

**Found by** an independent tester of the Python package. The second fix of [DS99](bug-DS99-restored-variable-reverts-attributes.md) had caused it.

**How it showed.** The dataset's other variable had been deleted and written again, with a `doi`. Restoring the snapshot removed every copy of that.

**Cause.** A snapshot of one array counted as a whole dataset if all the other arrays were newer. A dataset of one array that has grown looks the same.

**Fix.** A snapshot of format 7 records what it was taken of. An older one does not count so, since [DS118](bug-DS118-named-restore-erases-attributes.md) even if the restore names the dataset.

**Test.** `tests/restores/test_restores.py`: `a_snapshot_of_one_variable_takes_no_attributes_from_remade_ones`. For older snapshots, `tests/operations/test_old_formats.py`: `a_format_6_snapshot_of_one_variable_erases_no_attributes`.

**Cost.** More of DS99 stays open for older snapshots, which loses nothing.
