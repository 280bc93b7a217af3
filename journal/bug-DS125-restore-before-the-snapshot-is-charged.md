# DS125: a restore was refused while its snapshot paid for only a part

**Found by** a developer who was looking for tests that can fail by chance.

**How it showed.** A user with a quota of 12 MiB deletes two arrays of 5 MiB, and at once restores their snapshot. It raises `NoSpace`, and passes a moment later. Nothing is changed.
With a paused node that happened in 4 of 4 runs. In `a_dataset_that_nearly_fills_a_quota_*`, about 3 runs in 100 begin their restore in that state, and pass only if a collection ends first.

**Cause.** Since [DS62](bug-DS62-restore-needs-twice-the-quota.md), a restore that adds only what its snapshot pays for is let through. But a snapshot is charged for a deleted array only by a later collection.
With nothing charged the restore fits, and with everything charged it is let through. In between it was neither.

**Fix.** A restore in place whose commit is over the quota sends it again, six times in about 6 s. That outlasts the lease of a silent node, which holds collections up.
The directory could wait by itself, but that would change what a logged entry does.

**Test.** `a_dataset_is_restored_while_its_snapshot_pays_for_only_a_part`, in `tests/restores/test_restores.py`.

**Cost.** A restore in place that really is over the quota may be refused 6 s later, and the user's other writes that add bytes are refused for that long. One under a new name does not wait.
