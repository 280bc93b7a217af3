# DS124: restoring a group's only variable erased its newer attributes

**Found by** an independent tester of the operator's tools. The fix of [DS99](bug-DS99-restored-variable-reverts-attributes.md) had missed it.

**How it showed.** A dataset had `mask` at its root, and its other variables in a subgroup. After `saltpan restore ds/mask`, a `doi` that it had gained since was gone from the pool.

**Cause.** A group was passed over if all its arrays were replaced, whatever the restore had been asked for.

**Fix.** If the restore is known to be of a name within the group, and other arrays of the dataset stay, the restored variable gets the attributes that the replaced one carried.
A dataset's only array is all of it, and still brings the old ones back.

**Tests.** `tests/restores/test_restored_attributes.py`: `restoring_a_groups_only_variable_keeps_its_attributes` and `a_datasets_only_variable_is_all_of_it`.

**Cost.** Such a restore lists the dataset once more. A snapshot from before format 7 does not say what it was taken of, so there the variable must be named in the restore.
