# REC17: nodes of a copy with its own seeds joined the original

**Found by** the developer who fixed [REC15](bug-REC15-a-copy-that-starts-in-two-steps.md), as REC16. This is the part of that which can be fixed.

**How it showed.** A copy was started on the original's network, with `seeds` that named its own machines. One or two nodes of the original were down. Their copies joined the original, whether that ran or had stopped,
and their programs wrote to it. Simulated: 8 of 8 seeds.

**Cause.** They called the addresses on their disks, and were taken for nodes that had moved. Nobody looked at their `seeds`. Those of a mover name the pool that it calls, and these named none of it.

**Fix** (`moves.rs`). A node at a new address is a *stray*, and says so in every message, until one of these holds:

- One of its seeds is an address on record.
- A seed has answered that knows the pool and is no stray. Seeds may be other names of members, or may have moved and joined while this node was off.
- Every seed has answered, and has found its own old address deserted. Then all the seeds have moved. A copy's seed whose original runs never gets that far.

A node that has stayed refuses a stray's calls and keeps no address of it, unless its own `seeds` [tell of the move](bug-REC8-a-node-joins-a-copy.md). A clone still finds its original. Nodes that have moved
hear strays, so a whole pool moves as before.

**Cost.** One kind of move now waits: all of a node's seeds have new addresses, none of them has joined, one does not run, and the nodes that stay were told of none. The node says so, and goes on once that seed runs, or
its `seeds` name a node that stayed. Each message of the directory is one byte longer.

It missed a node that is its own only seed, and a new node: [REC19](bug-REC19-a-copys-only-seed-or-new-node.md). A copy whose `seeds` are those of a move is still taken for one. That is [REC16](bug-REC16-a-copy-that-looks-like-a-move.md).

**Tests.** `two_voters_of_a_copy_do_not_join_a_stopped_pool_that_lacks_their_originals`, `a_copy_does_not_stand_in_for_the_nodes_that_the_original_lacks`; for moves, `all_the_seeds_may_move_at_once`,
`a_node_follows_a_pool_that_moved_before_it_through_one_seed_that_runs`, `a_node_whose_seeds_have_all_moved_says_what_it_waits_for`.
