# DRN1: a new leader ended a second drain under a reader

**Found by** an independent tester (a model). The fix of [OPS13](bug-OPS13-retired-under-a-new-leader.md) caused it.

**How it showed.** A drained stand-in with a reader was stopped for a restart, and the lead changed. `drain` then said that it could be switched off.

**Cause.** The new leader found that the process had ended, and took that to mean that no readers were left. That holds only for a node that was retired after its lease had ended.

**Fix.** The node's record shows which came first, since the end of a drain changes it. If the node was drained already when its lease ended, any leader waits for as long as its versions are kept, whatever mode is on record.
That also closes the case that [RBK10](bug-RBK10-an-old-force-stuck.md) left.

**Tests.** `operations/test_misleading_advice.py::a_second_drain_waits_for_a_reader_across_a_change_of_leader`, `directory::a_new_leader_waits_for_the_readers_of_a_drained_node`.

**Cost.** Such a drain waits for up to 75 s after the change of leader, or five minutes if the process is not known to have ended.
