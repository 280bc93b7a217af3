# REC20: in a move, a seed that joins first takes the other voters for a copy (open)

**Found by** an independent tester of [REC17's fix](bug-REC17-a-copy-with-its-own-seeds.md), on real processes. A tester of [REC19's](bug-REC19-a-copys-only-seed-or-new-node.md) found that it can stop the directory.

**How it shows.** Every node gets a new address, and the pool has one seed. The seed joins, and then warns that a node "calls from" an address "which is not on record". It answers its programs no more. Mostly the rest
go on without it. In simulation they sometimes stop too, and then advise a rebuild or empty directories, neither of which is needed. Nothing is lost.

| Run | Fails |
|---|--:|
| Nine real nodes, one seed, a staggered start | 2 of 22 |
| The same in simulation, before REC19's fix and after | 9 and 11 of 200 |
| The same with three voters as seeds | 0 of 200 |
| Seven simulated nodes; the one seed joins 3 s before the rest | 19 of 20 |
| Two seeds that both do so | 28 of 30 |
| The one seed joins 3 s after the rest | 0 of 30 |

A node votes before it has opened its shards, and joins after. So a seed with few shards may well be first.

**Cause** (`moves.rs`). Once it has joined, the seed is on record, and counts as a node that has stayed. A call from an address that it has not learnt then runs `forget_moves`, which is
[REC15's fix](bug-REC15-a-copy-that-starts-in-two-steps.md). That drops the new addresses of the voters that have yet to join, and it refuses them from then on. Only another seed that has moved, and has not joined, prevents that.

**What was considered.** The node could keep the addresses that it learnt before it was on record. But until then it hears every caller, so they may be those of two voters of a copy. If its own pool then stopped, a third
would make a quorum with them, which is REC15 again. That trades a stop for lost data, so it was not built. A fix must tell which voters run the directory that recorded the node's join. None has been tried.

**The way out.** Put every voter's new address in the `seeds` of the node that warns, and restart it. That worked in 30 of 30 simulated runs. One more seed is not always enough.

**Tests.** `the_only_seed_of_a_pool_that_moves_may_join_first`, which is expected to fail. `a_seed_may_join_first_in_a_move_if_all_the_voters_are_seeds` and
`a_seed_that_was_left_out_of_a_move_returns_once_its_seeds_name_the_voters` show how to avoid it.
