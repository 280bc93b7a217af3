# REC26: an open snapshot showed older values after a rebuild

**Found by** an independent tester (a model).

**How it showed.** A program had read from a `pool.snapshot()`. A rebuild lost the last commit before it, and the same snapshot then gave the values from before that commit.

**Cause.** A begin may name a version. The rebuild had skipped that one, and the directory answered with the last that it had.

**Fix.** A rebuild records the versions after the last that it knows to be committed. A begin at one of them raises `Unavailable`, unless a named snapshot has that version (`Directory::published_at`).

**Test.** `faults/test_versions_across_a_rebuild.py`.

**Cost.** Such a reader fails even if nothing of its array was lost. Rebuilds by earlier releases have no such record.
