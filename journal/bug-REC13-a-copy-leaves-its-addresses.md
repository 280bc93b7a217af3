# REC13: a node kept the addresses of a copy that had called it

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A copy of a running pool lacked one node, and could reach only that one. When the original stopped, the node joined the copy, and its programs read and wrote that.

**Cause.** A node whose own pool runs [answers any caller](bug-REC8-a-node-joins-a-copy.md), and it also kept the caller's address. The copy's recovery poll so replaced every address
that it had. Once it had no leader it asked there, and it believes the answers to its own calls.

**Fix** (`moves.rs`). Such a caller is a *guest*: it is answered, and its address is not kept. While the pool runs, a node that has moved joins, and the membership then has its address. The address is kept
only if the pool may need the caller to start again: the node's lease has ended, enough voters have been heard since, and the caller has not lately been heard at its old address.

A stopped pool still keeps the addresses of up to two voters that may be a copy's. That was [REC14](bug-REC14-a-copy-beside-a-stopped-pool.md).

**Cost.** If a pool stops, and needs a voter that has just moved, it starts again up to 3 s later.

**Tests.** `a_node_that_a_copy_has_called_does_not_join_it_later`; for ordinary moves, `two_nodes_may_move_at_each_restart`.
If two voters move and a third is away, that test gives the nodes new `seeds`. Without them the same 5 of 60 runs wait before this fix and after it: that is [REC8's cost](bug-REC8-a-node-joins-a-copy.md).
