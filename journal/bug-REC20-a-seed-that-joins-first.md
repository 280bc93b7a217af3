# REC20: in a move, a seed that joins first takes the other voters for a copy

**Found by** an independent tester of [REC17's fix](bug-REC17-a-copy-with-its-own-seeds.md), on real processes. A tester of [REC19's](bug-REC19-a-copys-only-seed-or-new-node.md) found that it can stop the directory.

**How it showed.** Every node gets a new address, and the pool has one seed. The seed joins, and then warns that a node "calls from" an address "which is not on record". It answers its programs no more. Mostly the rest
go on without it. In simulation they sometimes stop too, and then advise a rebuild or empty directories, neither of which is needed. Nothing is lost.

| Run, before the fix | Failed |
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
would make a quorum with them, which is REC15 again. Only the directory knows which voters run it.

**Fix** (`log_branch`, `has_restarted_at`). The [branch](histories.md#telling-them-apart) that a leader logs after a recovery poll now has the addresses of the voters that have acknowledged its entries. They are a quorum, and the branch comes before
every join. The others get their addresses on record. A node that has heard a voter at the address in the branch no longer takes it for a copy's: it does not forget that address, and it follows a later restart from there.
That ends when the voter joins, so a copy on the machines that a pool has left gains nothing. The branch admits no caller from an address that the node has not heard, and is on flash, so the move also outlasts a second power cut.

[REC16](bug-REC16-a-copy-that-looks-like-a-move.md) is as it was. A copy's voter gets into a branch only if the original's leader has already taken it for the voter, and its join would put the same address on record.

**Tests.** `the_only_seed_of_a_pool_that_moves_may_join_first`, `two_seeds_of_a_pool_that_moves_may_both_join_first`, `a_move_goes_on_after_a_power_cut_that_follows_the_seeds_join`;
against copies, `a_seed_that_has_joined_first_does_not_join_a_copy` and `an_address_in_a_branch_counts_only_until_the_voter_joins`. The first four each pass on 100 seeds.

**Cost.** No format or message has changed. A branch that an older version logged has the addresses at which its voters were first made voters, and those count until they join or the directory restarts.
A node that moves, and whose only seeds are addresses that voters had left before the last restart, is now a [stray](bug-REC17-a-copy-with-its-own-seeds.md), and says so. The old addresses in the voter set used to vouch for it.
