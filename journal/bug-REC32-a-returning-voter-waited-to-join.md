# REC32: a voter that came back from a history that was given up did not join

**Found by** a developer (a model), when `test_a_deletion_that_no_fourth_node_has_recorded_frees_no_shard` failed on a busy machine. At a load of over 100 it failed in 16 runs of 59.

**How it showed.** After `resume --lost`, the lost voter returned and followed the pool's leader, but stayed "joining" and logged no error. A restart cured it. `bfc7fe74` and `406616a7` did not show it.

**Cause,** from reading. A request carries the history that its node had when it was made. One from before the node went over is turned away each time that it is sent.
It used to end after 8 s. Since [KN21's fix](bug-KN21-overload-refused-begins.md) it goes on for ten minutes while the leader answers the node's other calls.

**Fix.** An attempt to join has 8 s again, and the next makes new requests. Other calls that a node makes at that moment can still wait, but it serves no program until it has joined.

**Test.** `faults/test_restored_disks.py::a_voter_from_a_history_that_was_given_up_joins_the_pool`. Without the fix, that node was still out in 11 runs of 12.
