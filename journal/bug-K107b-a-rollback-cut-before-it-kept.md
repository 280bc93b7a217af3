# K107b: a rollback on a full disk cut bytes before it had kept them

**Found by** an independent tester (a model).

**How it showed.** A kill between the cut and the copy left none of another writer's 900,000 bytes.

**Cause.** With no room for a piece of 1 MiB, the rollback cut it first to make that room.

**Fix.** It never cuts first, and syncs the piece. With no room for one piece the restart is refused until there is. A reserve of 1 MiB in each undo log would have cost every step that writes a file.

**Cost.** A disk with no byte free needs 1 MiB before the job is carried on.

**Tests.** `jobs/test_followed_files.py`, `test_a_rollback_on_a_full_disk_cuts_nothing_that_it_cannot_keep`.
