# QRM1: rolling snapshots that fit a quota were refused

**Found by** an independent tester (a model) of the fix of [USR8](bug-USR8-snapshots-outran-the-quota.md). No release had it.

**How it showed.** A job kept two versions, 8 MiB of a quota of 9. `create_snapshot` soon raised `NoSpace`.

**Cause.** That fix added what was not yet charged, while the snapshot that had just been deleted was charged still.

**Fix.** A snapshot that may not fit waits for the collection that settles both.

**Test.** `limits/test_limits_by_default.py::rolling_snapshots_that_fit_the_quota_are_made`.

**Cost.** Near a quota, a snapshot waits for a collection, and so for a silent node's lease to end.
