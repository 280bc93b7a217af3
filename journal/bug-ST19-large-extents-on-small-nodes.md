# ST19: large extents were not repaired when only small nodes were left

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Large nodes wrote an extent of 40 MiB, and were started again with 64 MiB each. After a loss it stayed under-protected for good.

**Cause.** An extent was repaired whole in memory, so [no small node was given the task](bug-ST11-small-nodes-and-large-extents.md).

**Fix.** A node that cannot hold an extent makes its shards one at a time, each from strips that it reads from the old holders. Copies become a stripe that way. Where the extent can only be copies,
as with three failure domains or a scratch array, each copy would be too large for its holder. The leader then has its bytes rewritten as small extents, as compaction does.

A rewrite reaches only an array's newest version, so what a snapshot or a batch kept was still not repaired. [Copies in parts](bug-ST22-copies-in-parts.md) have since taken its place.

**Tests.** `engine::large_extents_are_repaired_when_only_small_nodes_are_left`, `engine::what_small_nodes_have_repaired_of_a_large_extent_is_right_after_two_more_losses`.

**Cost.** Such a repair reads the extent once for its data shards, and once more for each shard of parity. After a rewrite, the old extent counts as under-protected until it is collected, which takes five minutes if a node has fallen silent.
