# REC15: a voter joined a copy that started in two steps

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Three voters ran, and waited for the rest. A copy could reach only one of them, and lacked that one. It started the other two voters first, and the clones of the two that ran once those had stopped.
The voter joined the copy, and its programs read and wrote that. Simulated: 20 of 20 seeds.

**Cause.** It [kept the addresses](bug-REC13-a-copy-leaves-its-addresses.md) of the first two, as it must if they have moved. They then counted as its own pool, and vouched for the next two.

**Fix** (`moves.rs`). When a caller from a new address would make a quorum with the voters that it has taken for moved, a node goes back to the addresses on record, and drops answers from the others.
It may be cut off when those calls come. So a voter too [drops an answer](bug-REC14-a-copy-beside-a-stopped-pool.md) that brings a new branch from a new address, unless it hears most voters at their addresses on record.

**Cost.** If a third voter moves or dies before the pool has started again with the first two, a node that stays needs a new address in its `seeds`, as it does if all three go at once.

Two voters of a copy that reach a quorum of a stopped pool are still taken for moved. Only [their own seeds](bug-REC17-a-copy-with-its-own-seeds.md) can tell them from two that have. If those do not, they join the original: [REC16](bug-REC16-a-copy-that-looks-like-a-move.md), which is open.

**Test.** `a_voter_does_not_join_a_copy_that_starts_in_two_steps`.
