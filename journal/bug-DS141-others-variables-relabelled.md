# DS141: a restored coordinate relabelled an operator's, a guest's or an unreadable newer variable

**Found by** an independent tester of [DS133](bug-DS133-deleted-coordinate-refused.md)'s fix, which had brought this part of [DS128](bug-DS128-restored-coordinate-hides-an-inherited-one.md) back.

**How it showed.** A subgroup's `time` was deleted, and someone else made a variable there for the inherited years. The owner's restore of `time` passed, and put that variable under other years.

**Cause.** The inherited coordinate was passed over if the variable's owner did not trust it, though the dataset's owner did. And a variable that could not be read counted as the same as the saved one.

**Fix.** It is passed over only if the restored coordinate's owner does not trust it either. A variable that cannot be read counts as the saved one only by its id.

**Tests.** In `tests/restores/test_restored_coordinates.py`: `an_operators_newer_array_is_not_relabelled` and `a_colleagues_newer_variable_of_the_same_name_is_not_relabelled`.

**Cost.** Such a restore is refused, with the variable's name, even if an unreadable variable was in fact the saved one.
