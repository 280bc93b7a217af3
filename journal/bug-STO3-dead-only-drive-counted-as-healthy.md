# STO3: a node's only drive was dead, and the pool called itself healthy

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** Every write to the drive failed, and the node logged each. For 40 s `status` showed no problem and nothing was repaired. Two more losses then gave `RangeLost`.

**Cause.** The last drive never became a suspect, so nothing probed it, or read its shards before the next scrub.

**Fix.** Every drive passes the same probe, with the same timeout. If a failed drive's shards have no other to move to, a sample of them is read twice a second. Once that has failed for 3 s,
or the drive hangs, all are quarantined and reported. Until then they count: a read-only remount on three nodes must not give `RangeLost` for bytes that can be read.

**Tests.** `engine::a_dead_drive_that_only_writers_have_met_is_repaired`; in `flash`, `an_only_drive_that_is_dead_or_hangs_*` and `the_shards_of_an_only_drive_that_takes_no_writes_*`.

**Cost.** An only drive that hangs for a minute now has its shards repaired elsewhere.
