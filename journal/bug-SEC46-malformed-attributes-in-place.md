# SEC46: one user's malformed attributes still stopped a restore in place

**Found by** an independent tester of restores and attributes, who attacked the fix of SEC45.

**How it showed.** An operator's restore of the whole pool in place ended with a bare `IndexError`, which named no array. Nothing was changed or lost. It took one of two things:

1. a user's coordinate whose attributes cannot be decoded, beside a newer array with that axis;
2. a user's deleted array that has a number as its group, beside a sound one.

**Cause.** The comparison of the present labels with the restored ones read attributes unguarded. The edit of a group's attributes caught only some of the errors that malformed ones raise.

**Fix.** Attributes that cannot be decoded are compared as if there were none. The edit catches them all, leaves that array's attributes as they are, and warns with its name.

**Tests.** `a_coordinate_with_unreadable_attributes_stops_no_restore`, in `tests/restores/test_restored_coordinates.py`, and `a_number_as_a_group_stops_no_restore_in_place`, in `tests/restores/test_restored_attributes.py`.

**Cost.** None.
