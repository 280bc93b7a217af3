# EXT8: with `save_every`, `appended_at` counted from the last save

**Found by** an independent tester (a model). 8 of 12 places named another row, in C and in Python.

**Cause.** The directory counts within the batch, which was the whole interval.

**Fix.** The round that ends a step tells every node how many rows the batch has appended, and a part's node subtracts those.

**Cost.** A few bytes in that round.

**Test.** `jobs/test_unsaved_versions.py::the_places_of_appends_count_from_their_step`. The calls of `jobs/test_differential.py` include it.
