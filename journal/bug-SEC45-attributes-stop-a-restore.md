# SEC45: one user's attributes stopped the restore of a whole pool

**Found by** an independent tester of the operator's tools. The fix of [DS104](bug-DS104-restore-takes-a-strays-attributes.md) had caused it.

**How it showed.** One array had a list that was nested 1,500 deep, or named a group of 5,000 letters. The backup succeeded. Its restore failed after all the copying, also into an empty pool, and named no array.

**Cause.** A restore now decodes the attributes of every array, and expected only some of the errors that this can raise. It also listed the groups that they name, unchecked.

**Fix.** Attributes that cannot be decoded are restored as they are, and say nothing of groups or coordinates. A group that no array could be in is passed over.
Those that can be decoded but not encoded again, or that their group's would take over 1 MiB, are not edited, and a warning names the array. The pool's own errors still stop the restore.

**Tests.** `tests/restores/test_restored_attributes.py`: `one_users_attributes_stop_no_restore_of_the_pool` and `attributes_that_would_be_too_large_stop_no_restore`.

**Cost.** After that warning, a dataset's variables may disagree about its attributes until these are set again.
