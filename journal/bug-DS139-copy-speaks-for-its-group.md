# DS139: a new array that copied a variable's attributes replaced its group's (partly open)

**Found by** an independent tester of [DS134](bug-DS134-converted-array-by-array.md)'s fix, which had brought this part of [DS121](bug-DS121-copied-attributes.md) back.

**How it showed.** A new array in the group `hist` took the `attrs` of a variable in `ssp`. The group then had the attributes of `ssp`, and the next write of attributes erased its own.

**Cause.** Readers prefer the variables that were written where they lie, but ranked them only if some came from another dataset.

**Fix.** They are ranked within one dataset too, and also by whether they lie in the group that they name.

**Cost.** None.

**What is open.** In a dataset that was renamed, no variable lies where it was written, so the larger number decides. With as many copies from another dataset as it has variables, they can win.
To tell them apart, a copy would have to be marked as one, which changes the stored layout. That was not built. To ignore the copy is DS134 again.

**Tests.** In `tests/datasets/test_given_values.py`: `copying_attributes_within_a_tree_keeps_the_groups_own`, and `copying_attributes_into_a_renamed_dataset_keeps_its_own`, which is expected to fail.
