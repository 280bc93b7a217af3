# DIR32: a silent node's versions were given up for a split that was far too long

**Found by** an independent tester of the core, who was looking into the death in the record checker's seed 10214.

**How it showed.** A node was paused with a reader open. Another program wrote one column across 65,000 runs, which the directory had no room to split. The reader died of SIGBUS, and the write
raised `NoSpace` all the same. No stored data was lost.

**Cause.** A gap in [DIR27](bug-DIR27-release-of-too-little-memory.md)'s fix. The entries that a split will add were counted for a bounded number of steps, about 26,000 cuts, and any longer split was taken to need only that.

**Fix.** The search goes on after the counting has stopped, and the count is scaled by the entries that it finds, and by the boxes that it does not reach. The leader releases only if that many would fit.
Whether the write waits is still decided by the bare count, so no logged entry does anything else than before.

**Test.** `kept_versions_go_for_a_very_long_split_only_if_it_then_fits`, in the directory's `lapses.rs`. The case that was reported was run again on real nodes, and its reader lives.

**Cost.** Up to twice the steps for such an estimate, only while something is kept for a silent node. It is an estimate: if the first cuts are unlike the rest, a write may be refused although a release would have been enough,
or get a release in vain. A write that is staged in several records is still judged by each: [DIR33](bug-DIR33-release-for-a-staged-write.md).
