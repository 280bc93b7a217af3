# K130b: a purge did not know of a gift from before an upgrade

**Found** by an independent tester (a model). The new owner's purge succeeded, and a third user's snapshot still had the giver's earlier form.

**Cause.** Format 9 did not record gifts, and none was assumed.

**Fix.** The conversion from format 9 notes that each user may have been given anybody's arrays until then. A pool that 0.4 has already converted has no such note, and does not store the version of its upgrade. There an operator's purge, which looks at all users' arrays, is the sure one.

**Cost.** While snapshots from before the upgrade hold deleted arrays, other users' purges name them, and need `--leave-others`.

**Test.** `operations/test_upgraded_rights.py::test_any_array_may_have_been_a_gift_before_format_10`.
