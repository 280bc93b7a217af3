# ST35: a drain got small nodes killed, one after another

**How it showed.** Six large nodes wrote extents of 32 MiB, and were started again with 64 MiB each. One was drained. The kernel killed up to four of the others, so the pool stopped. A node's loss did the same.

**Found by** an independent tester of the fix to [ST22](bug-ST22-copies-in-parts.md).

**Cause.** A node repaired an extent whole in memory if it took no more than half of that. But its parity comes on top, and in a stripe of three data shards that is two thirds as much again. The task then went to the next node.
A node also took a shard of up to half its memory whole, even while it was making another as large. That happened when extents of 60 MiB were cut for four nodes.

**Fix.** A node repairs whole only what it says in its heartbeats that it can: a quarter of its memory, or what it writes itself. Anything larger it repairs [in parts](bug-ST19-large-extents-on-small-nodes.md).
It has repair send it any shard of over that size in parts too.

**Test.** `test_storage.py::test_a_drain_does_not_kill_small_nodes_with_pieces_of_half_their_memory`.

**Cost.** An extent of between a quarter and a half of its repairer's memory is now read once more for each shard of parity. Writers make none that large, so these are only from before the nodes shrank or a small one joined.
