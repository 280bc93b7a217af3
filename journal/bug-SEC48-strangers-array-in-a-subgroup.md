# SEC48: a stranger's array in a subgroup stopped its restore

**Found by** an independent tester of [DS141](bug-DS141-others-variables-relabelled.md)'s fix, which had caused most of it.

**How it showed.** A subgroup's own `time` had been deleted, and a stranger made an array along `time` there. The owner's restore, and an operator's of the whole snapshot, were refused for relabelling it.

**Cause.** With none of the owner's arrays left in the subgroup, nothing said that this was a stranger's.

**Fix.** The owner's arrays in the group of the inherited coordinate decide that. The tester proposed this, and a developer checked it.

**Test.** `test_a_strangers_array_stops_no_restore_of_a_subgroup`, in `tests/restores/test_restored_coordinates.py`.

**Cost.** One more listing, before such a refusal.
