# MNT2: a commit was dated before an earlier copy

**Found by** an independent tester (a model), in the fix of FIL2.

**How it showed.** `cp -u` and make kept a copy that was made in the same second as the next commit.

**Cause.** The microseconds of a date are no time, and were only compared with the last date shown.

**Fix.** A commit within a second or two of the last lookup is dated when the mount first sees it.

**Test.** `transfer/test_mount.py::test_a_commit_is_dated_after_a_copy_that_came_before_it`.

**Cost.** None.
