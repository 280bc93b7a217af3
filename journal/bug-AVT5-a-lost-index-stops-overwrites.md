# AVT5: a lost index stops every overwrite under an archive (open)

**Found by** an independent tester (a model).

**Cause.** Only its table says which files a series rests on.

To pass over a lost table would let an export destroy the only copy of an array that heals when a disk comes back. So the refusal stays. The cure is for the directory to keep each series' common folder.

**Test.** `archives/test_last_copies.py::a_lost_index_does_not_stop_the_overwriting_of_an_unrelated_file`, which is expected to fail.
