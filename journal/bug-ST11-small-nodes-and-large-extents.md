# ST11: repair got small nodes killed in a pool of mixed sizes

**Found by** the independent review of `817c83f`.

**How it showed.** One node of 10 GiB wrote extents of 50 MiB. After a loss, nodes of 64 MiB took the repair in turn, and the kernel killed each.

**Cause.** An extent is repaired whole in memory, and tasks went to whoever asked.

**Fix.** Each heartbeat says how large an extent its node can repair: a quarter of its memory, or what it writes itself. Writers keep to the least of those, so any node can repair what is new.
A task for a larger extent, from before a small node joined, is passed on to a node that has room, or failing that to one with half as much.

If no such node is up, the extent is [repaired in parts](bug-ST19-large-extents-on-small-nodes.md).

At first a small node could still be killed as a holder: in a pool that had shrunk to three, it was sent a copy of 60 MiB. A node now turns down a shard of over half its memory, as if it were full.
If it was the only node that could take that shard, the extent stayed short of a copy, until repair came to [send it in parts](bug-ST22-copies-in-parts.md).

**Tests.** `engine::a_small_node_takes_no_copy_that_would_get_it_killed`, `test_storage.py::repair_does_not_kill_small_nodes_with_the_extents_of_a_large_one`, `engine::a_large_node_writes_no_extent_that_the_small_ones_could_not_repair`,
`engine::small_nodes_are_given_no_task_for_large_extents_from_before_they_joined`.

**Cost.** One more field in heartbeats and their replies. Beside a node of under 240 MiB, large nodes write smaller extents.
