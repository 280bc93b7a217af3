# DS147: restoring the only variable of an added group erased its newer attributes (partly open)

**Found by** an independent tester, with random histories of writes and restores.

**How it showed.** A group was written with `write_dataset(group=)`, and later given new attributes. Restoring its only variable brought the old ones back, in silence.

**Cause.** [DS124](bug-DS124-only-variable-erases-attributes.md)'s fix lets a dataset's only array bring its attributes back. A group that was written on its own names no outer group, so it passed for a dataset.

**Fix.** It is a part if an outer group has a variable of the same owner.

**Cost.** One listing of the outermost folder, in a restore of such a variable. A dataset of one array that merely lies under another keeps its present attributes.

**What is open.** If no outer group has a variable of that owner, nothing tells the group from a dataset in a folder. To keep the present attributes always would leave a dataset's only array no way to bring its own back.

**Test.** `test_restoring_the_only_variable_of_an_added_group_keeps_its_attributes`, in `tests/restores/test_restored_attributes.py`. Its case `bare root` is expected to fail.
