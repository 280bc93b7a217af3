# USR8: snapshots outran a quota while a node was paused

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** While a node was paused for 3 s, a user with a quota of 8 MiB took a snapshot after each sweep, and kept 48 MiB.

**Cause.** Only a collection charges for old versions, and it waits for every node with a lease.

**Fix.** Before a user with a quota makes a snapshot, the directory counts what their earlier snapshots keep and have not been charged for (`Arrays::uncharged_bytes`). If that may not fit, or is too long to count, the snapshot waits
for a collection, which decides. Always waiting for one would have stalled each sweep for as long as the pause.

**Tests.** `limits/test_limits_by_default.py::a_snapshot_after_each_sweep_does_not_outrun_the_quota`; `directory::shares::snapshots_pass_a_quota_by_one_version_at_most_although_nothing_is_collected`.

**Cost.** Such a snapshot looks at each array that has uncollected garbage, and at up to 65,536 entries.
