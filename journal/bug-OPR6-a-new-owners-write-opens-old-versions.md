# OPR6: a new owner's first write opens old versions

**Found by** an independent tester (a model). The fix of DAT5 caused it.

**How it shows.** An array of mode 640 is overwritten, and given to a user outside its Unix group. They are refused its snapshot until they write to it.

**Cause.** `closing::both` takes a new owner to be in the array's group, and records them as the owner of each old version.

**Why it is open.** That is how a logged write applies, so a change needs a new format. From reading: the former owner is overwritten, so no check of a later read can tell such a version from one of the new owner's.
The leader could refuse only the write or the `chown`, which are both ordinary work. Nothing was built.

The tester also saw, once, a new owner read purged versions in the former owner's snapshot. `check_may_read_past` asks only who owns the array now. That has no test.

**Test.** `security/test_new_owners.py::a_new_owners_write_opens_no_old_version` is expected to fail.

**Ended** by [rights that follow ids](rights-follow-ids.md). What is said above of its being open is history.
