# REC19: a copy's only seed, or a node that was added to it, led it to the original

**Found by** an independent tester of [REC17's fix](bug-REC17-a-copy-with-its-own-seeds.md), on real processes.

**How it showed.** A copy that had never run was started on the original's network, with `seeds` that named only its own machines. Its programs overwrote the original's data in two ways:

- Its first node was its own only seed. The copy of a node that was down then joined the original.
- It had a node with a new id. That joined the original, even if none of the original's nodes was down. If it was a seed, others followed. Beside a pool that was waiting to restart, they could replace nodes that ran.

**Cause.** Neither node counted as a stray, so each vouched for those that had it as a seed. The first had no other seed to wait for, and was heard in the second before it stopped as a clone. The second had no old address.

**Fix** (`moves.rs`). A node counts as one of its own seeds, so it too must have found its old address deserted. A node that knows the voters and is no member is judged like one that has moved. Until it knows
the members it cannot tell that a seed is a clone, so only a seed that is on record, or is no stray, will do.

**Cost.** A new node whose seeds are all strays waits with them. A node that has moved with all its seeds looks at its old address before it is heard. Nothing that is sent or saved has changed.

**Tests.** `a_copys_only_seed_does_not_lead_it_to_the_original`, `a_node_that_is_added_to_a_copy_does_not_join_the_original`.
