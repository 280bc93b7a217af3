# DS145: one variable brings old attributes to an imported group that has no arrays (open)

**Found by** an independent tester, with random histories of writes and restores.

**How it shows.** A tree with no variables at its root is imported, and one older variable is restored there. The root shows its old attributes. The newer ones return if that variable is deleted.

**Cause.** Only the variables of other groups carry the present attributes, and a restore passes over a group with no live arrays.

**Why it is open.** No fix was built. Most fixes to these rules have broken another case, and there was no time left to have one attacked.

**Test.** `test_one_variable_brings_no_old_attributes_to_a_root_with_no_arrays`, in `tests/restores/test_restored_attributes.py`, is expected to fail.
