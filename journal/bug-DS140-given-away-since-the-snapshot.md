# DS140: a variable from a snapshot brings old attributes to another user's dataset (open)

**Found by** an independent tester of [DS132](bug-DS132-restored-variable-of-another-owner.md)'s fix. The fix of [SEC44](bug-SEC44-strangers-attributes-in-a-restore.md) caused it.

**How it shows.** An operator restores one deleted variable, and the dataset's present owner reads its old global attributes. No value is wrong. It takes one of these:

- the dataset was private, and went from one user to another;
- between the snapshot and the gift, it was rolled back, written anew or restored under a new name;
- the variable is a guest's, and the dataset had been moved before the guest added it.

**Cause.** The restored variable takes the present attributes only from those who are known not to be strangers, and only if its owner may read them. New ids or a new name hide that link.

**Why it is open.** The fixes of DS131 and DS132 were two attempts at this, and each left cases. No third was built: a wider rule lets a stranger in again, or shows private attributes to the former owner.
SEC44's fix is kept, since there any user could replace another's attributes.

**Tests.** In `tests/restores/test_restored_attributes.py`, `a_dataset_that_was_passed_on_in_other_ways_keeps_its_attributes` and `a_guests_variable_brings_no_old_attributes_to_a_moved_dataset` are expected to fail.
