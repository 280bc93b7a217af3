# ADM11: backups left out names that begin with `.jobs-`

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** `.jobs-done/log` could be made and written, but `ls`, whole snapshots and `saltpan backup /` silently lacked it.

**Cause.** Listings of the whole pool hid every name with that start.

**Fix.** Only `.jobs-` and a user id is hidden. Snapshots that were logged in format 8 replay as they were made.

**Test.** `groups/test_listings.py::test_only_the_records_of_jobs_are_left_out_of_the_whole_pool`.

**Cost.** None.
