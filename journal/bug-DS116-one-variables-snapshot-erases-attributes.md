# DS116: a snapshot of one variable erased its dataset's newer attributes

**Found by** an independent tester of the Python package. The second fix of [DS99](bug-DS99-restored-variable-reverts-attributes.md) had caused it.

**How it showed.** The dataset's other variable had been deleted and written again, with a `doi`. Restoring the snapshot removed every copy of that.

**Cause.** A snapshot of one array counted as a whole dataset if all the other arrays were newer. A dataset of one array that has grown looks the same.

**Fix.** It counts so only if the restore names the dataset. A snapshot of format 7 records what it was taken of, so only older ones need this rule.

**Test.** `tests/regressions/test_restores.py`: `a_snapshot_of_one_variable_takes_no_attributes_from_remade_ones`. For older snapshots, `tests/test_old_formats.py`: `a_format_6_snapshot_of_one_array_counts_as_whole_only_if_named`.

**Cost.** More of DS99 stays open for older snapshots, which loses nothing.
