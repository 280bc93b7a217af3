# STP5: a job's snapshot or dataset from between two saves showed the last save

**Found by** an independent tester (a model). Taken in step 7 and read after the loop, it had 0 and not 7.

**Cause.** A begin was checked only against the interval that was open when it was made.

**Fix.** A nameless snapshot remembers which arrays had unsaved writes, and refuses to read, copy or compare those. Its pickles do too. Refusing the snapshot itself would refuse a job that opens a dataset for its grid. A batch that the job opens between saves has such a version too, so its parts may read only in that step.

**Cost.** The untouched rows of such an array are refused too.

**Test.** `jobs/test_unsaved_footprint.py::a_snapshot_never_shows_the_last_save_in_place_of_later_steps`. The calls of `jobs/test_differential.py` include it.
