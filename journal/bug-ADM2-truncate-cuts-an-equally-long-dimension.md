# ADM2: `truncate` cut a group's own dimension that was equally long

**Found by** an independent tester (a model).

**How it showed.** Keeping 6 of 12 months also cut a subgroup's climatology of 12 months.

**Cause.** Dimensions were told apart by their lengths.

**Fix.** They are told apart by their groups. Several count as one only if each has an index, and those have the same labels.

**Tests.** `tests/restores/test_housekeeping.py`: `a_groups_own_dimension_is_not_truncated_for_being_as_long`.

**Cost.** Groups that each have the dimension, with no index or other labels, must be cut one by one.
