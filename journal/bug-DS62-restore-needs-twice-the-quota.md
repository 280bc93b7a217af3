# DS62: a user past half their quota cannot restore a snapshot (open)

**How it shows.** A user with a quota of 12 MiB has an array of 8 MiB. `restore --snapshot` raises `NoSpace`, "this adds 8 MiB", although it copies nothing. Nothing is changed.

**Found by** an independent tester of the operator's tools.

**Cause.** A restore builds hidden arrays that share the snapshot's bytes, and then renames them all at once. Each is charged whole, while the array that it is to replace is still charged. The directory does not learn which that is until the rename.

**Why it is open.** Two fixes were worked through on paper, and neither was built.

- Allowing for the source's own bytes is not enough for a dataset: its earlier hidden arrays are charged in full when the next is made.
- Letting hidden arrays go to twice the quota, and checking at the rename, weakens the quota. Their owner can keep them hidden and overwrite them, and an overwrite is never refused. The check could also refuse other dataset writes at their very end.

A sound fix has each hidden array name the one that it replaces, and keeps it from being written until then. That changes the log's commands and the snapshot.

**How to avoid it.** An operator's restore is not charged to the owner until it is done, and leaves the arrays theirs. Do not delete the snapshot to make room.

**Test.** `test_a_user_past_half_their_quota_*` in `tests/regressions/test_restores.py`, which is expected to fail.
