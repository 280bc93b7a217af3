# ST44: a drain waited five minutes for a writer that had died

**Found by** the simulation, in one of 200 new seeds: 7420167. Later, 3000007 met it too, and after other changes to the schedules, 3000014 and 3000058 instead. So did 50102153 and 50104817.

**How it showed.** Two nodes were lost for good, and another was drained 14 s later. It held nothing that was committed, and was still draining after the 90 s that the simulation allows. Nothing was lost.

**Cause.** The fix to [ST41](bug-ST41-a-drain-beside-a-silent-writer.md): a drain waited for the five minutes for which a silent node's uncommitted shards are kept. Only their writer could move them.

| Option | Verdict |
|---|---|
| Wait less | The leader cannot tell a dead machine from a paused one, so this brings ST41 back for longer pauses. |
| Log where each shard went | A stored table without a bound, for shards that can never be committed. |
| One copy on another node | On eight nodes every node has a shard of each stripe. Two later losses could then cost three shards. |
| Three copies, on nodes that both sides can work out | Chosen. |

**Fix.** A draining node copies each undecided shard of such a writer to three nodes, under the same key, so the copies are collected when the original would be. It then leaves that series out of its heartbeat,
and the leader's rule is as it was. Takers are ranked by a hash of the series, one failure domain after another. A writer that is back and cannot read an unlisted extent asks the nodes in that order.
A taker may begin its own drain meanwhile, so a handoff counts only if the directory still calls the takers up after the last copy.

**Cost.** Three times the flash of those shards, for at most five minutes, and given up like the originals if a commit needs the room. No message or stored type has changed.
A drain still waits if fewer than three nodes have room, or if its own node [goes down](bug-ST43-a-draining-node-that-is-away.md) before it has handed off: that disk may then be needed.

**Tests.** `engine::a_drain_ends_within_90_s_although_a_writer_has_died_in_silence`, `engine::the_open_writes_of_a_silent_node_outlast_drains_and_two_more_losses`,
`engine::a_drain_waits_for_the_open_writes_of_a_silent_node_that_no_other_has_room_for`. The simulation gives every drain 90 s, with no exception.
