# K13: three ways in which a silent node's programs still lost their bytes

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** As [K4](bug-K4-pause-kills-programs.md): SIGBUS after a pause.

| Cause | Fix |
|---|---|
| Any shard that a holder turned down ended the keeping: one over a quota, a temporary's, a repair's, or one that another holder took. | The writer's node asks for the release, once a transaction has found no set of holders for a second. A holder says if the reason is a quota, and that does not count unless the shards of lapsed transactions take the user over it. |
| A refused connection passed for the end of the process, but a firewall can send that for a running node. | A process is known to have ended only if another has joined in its place, or if its address is a loopback one that the leader can bind. |
| A node that had not heard of its lease's end still began reads, at versions that nothing kept. | A begin names its node's incarnation, and is turned down if that has ended. The node asks again once it has joined. |

**Cost.** A machine whose node has died holds old versions and shards for five minutes, or until it is started again or a commit needs the room. Repair and temporaries do not get that room sooner.
A write that needs it stalls for a second more. A holder cannot tell whether the room will be enough, which was [K15](bug-K15-release-for-a-write-that-cannot-fit.md).
A begin has one more field, and a holder one more answer.

**Tests.** `test_a_write_over_its_quota_costs_a_paused_node_nothing`, `test_a_write_that_needs_the_flash_gets_what_is_kept_for_a_silent_node`,
`a_refused_connection_does_not_show_that_a_node_has_exited` and `a_read_that_begins_between_the_end_of_a_lease_and_the_next_join_keeps_its_version`. The last one's begin now names its node.
Without that it asked for just the opposite of `versions_that_are_written_during_the_silence_are_collected`.
