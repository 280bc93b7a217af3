# RBK3: drains ignored a written view that had outlived a restart

**Found by** an independent tester (a model).

**How it showed.** A program wrote a view, and its node was restarted cleanly. Other nodes were then drained and switched off in turn, and reading the view gave SIGBUS.

**Cause.** The extents of a handover belonged to no `Outgoing`, so ST32's top-up did not run for them, and no drain waited.

**Fix.** Each writer that had not committed gets one again, under its own id, as a transaction that has ended in doubt. So the directory is first asked whether it committed.
The handover does not say in which incarnation a holder took its shard, so each is asked again. A fork, and a range that has come back, now name the original writer in the next handover. Its shape is unchanged.

**Test.** `test_a_written_view_outlives_restarts_and_then_drains`.

**Cost.** One question to a holder for each such shard after a restart. In a handover that `406616a7` wrote, a fork's range and one that had come back before name no writer, and are not topped up.
