# REC12: a node joined a copy that started as its own pool stopped

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** All nodes but one were stopped, and a copy of them was started within 3 s. The node that was left joined the copy, as in [REC8](bug-REC8-a-node-joins-a-copy.md).

**Cause.** It took a lease, or voters' messages, of the last 3 s as proof that its own pool ran. So it learnt the copy's addresses.

**Fix** (`moves.rs`). The proof must be later than the first call from the unknown address, and a lease 2 s later, since a leader that is left alone goes on renewing
leases for nearly that long. An address that has been silent for 3 s starts afresh.

**Cost.** The leader refuses the first calls of a new or moved node for about 0.1 s, and other nodes for a little over 2 s. So a new node whose `seeds` lack the leader joins that much later.
Neither applies if the pool has under three voters, or if the caller's address is among the called node's `seeds`.

**Test.** `a_node_does_not_join_a_copy_that_starts_as_its_own_pool_stops`.
