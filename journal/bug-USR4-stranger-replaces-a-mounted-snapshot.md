# USR4: a stranger's snapshot stood for another's in the mount

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Anyone who made a snapshot `paper-v1/runs` replaced the files under `.snapshots/paper-v1/runs` in everyone's mount.

**Cause.** The longer name always had the path.

**Fix.** Between different users' snapshots, the mount's own user's has it, or else root's. Otherwise the path gives `EACCES`. Preferring the shorter or the older name would only turn the trick round, and refusing such names in the directory would let anyone block `daily/*` by making `daily`.

**Test.** `transfer/test_mount.py::test_a_strangers_snapshot_does_not_stand_for_ones_own`, and the unit test in `snapshot_names.rs`.

**Cost.** A stranger can make a path of a third user's snapshot fail in your mount, but cannot change its values.
