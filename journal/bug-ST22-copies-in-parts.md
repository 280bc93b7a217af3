# ST22: a large extent that a snapshot kept was not repaired on small nodes

**How it showed.** Large nodes wrote an extent of 34 MiB, and a snapshot kept it. They were started again with 64 MiB each, and all but three were lost. It stayed under-protected for good.
So did a large copy whose only possible holder was a small node.

**Found by** the author of the fix to [ST19](bug-ST19-large-extents-on-small-nodes.md), as a gap that it left.

**Cause.** Three nodes can hold only copies, and a shard was sent and stored whole, so a small node had to turn a large one down. The way round was to rewrite the extent as smaller ones, which reaches only an array's newest version.

**Fix.** Repair sends such a copy in parts of 1 MiB, each with its own credit. A small repairer reads each part from the old holders as it goes, and a large one is told by the holder to send what it has in parts.
The store sets all the room aside, writes the parts, and writes the slot and syncs only after the last. Until then the shard is not listed, served or acknowledged. A sync that fails between two parts fails it.
One whose next part is 20 s late is freed. The leader no longer has such extents rewritten.

**What it does not change.** If a slab's file was deleted under a running node, the node still copied each shard out of it whole. That is [ST36](bug-ST36-shards-rewritten-whole.md).

**Tests.** `engine::a_snapshots_large_extent_is_repaired_when_only_three_small_nodes_are_left`, `engine::a_copy_in_parts_that_is_cut_short_leaves_nothing_and_is_made_again`,
`engine::a_small_node_takes_no_copy_that_would_get_it_killed`, and the store's `parts` tests.

**Cost.** Two more requests and two more replies between nodes, in protocol 5. No format changes. The parts go one after another, and a small repairer reads the extent once for each copy that it makes.
