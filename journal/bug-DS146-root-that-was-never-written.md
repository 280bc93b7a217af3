# DS146: a whole restore keeps the newer attributes of a root that had never been written (open)

**Found by** an independent tester, with random histories of writes and restores.

**How it shows.** Only subgroups had been written at the snapshot, and the root got attributes later. They stay after a whole restore, sometimes with no warning. Nothing is lost.

**Cause.** No restored variable speaks for the root. It may have been a mere folder then, and be another dataset now.

**Why it is open.** No fix was built. Most fixes to these rules have broken another case, and there was no time left to have one attacked.

**Test.** `test_a_whole_restore_takes_back_the_attributes_of_a_root_that_had_none`, in `tests/restores/test_restored_attributes.py`, is expected to fail.
