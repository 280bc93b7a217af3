# DS134: a dataset that was converted array by array lost its attributes

**Found by** an independent tester of restores and attributes. The fix of [DS121](bug-DS121-copied-attributes.md) had caused it.

**How it showed.** For each variable a program made a new array, called `new.attrs.update(old.attrs)`, and renamed it over the old one. The dataset then had no global attributes.

**Cause.** An edit ignored a given `_SALTPAN` even if the array had none.

**Fix.** An array that has none takes it, as it takes the names of axes, and as `pool.create(attrs=...)` does.

**Tests.** `tests/datasets/test_given_values.py`: `a_dataset_that_is_converted_array_by_array_keeps_its_attributes` and `a_plain_array_that_copies_attributes_keeps_the_datasets_own`.

**Cost.** A plain array that copies all of a variable's attributes carries that dataset's again, like a variable that was moved in. Readers prefer those of the variables that were written there, if there are any.
