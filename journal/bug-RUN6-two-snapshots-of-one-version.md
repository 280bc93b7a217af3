# RUN6: a snapshot was judged by another's place

**Found by** an independent tester (a model).

**How it showed.** A correct job with one snapshot before its set-up and one after got `NotRepeatable` after a crash.

**Cause.** The place was kept by version. A restart skips the set-up, so both snapshots had one version.

**Fix.** The place belongs to the snapshot, and each read passes it on.

**Cost.** None.

**Tests.** `test_a_snapshot_is_judged_by_its_own_place`.
