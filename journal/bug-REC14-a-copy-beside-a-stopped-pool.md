# REC14: a non-voter of a stopped pool joined a copy

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Three voters and a non-voter ran, and waited for the rest. A copy that lacked the non-voter could reach only that. The node joined the copy, and its programs read and wrote it. Simulated: 30 of 30 seeds.

**Cause.** It heard three voters, so it took the other two for [moved](bug-REC8-a-node-joins-a-copy.md): those elsewhere seemed too few to be a pool. But the copy had clones of the three as well.

**Fix** (`doubts_answer`). A non-voter that is at its address on record drops an answer that brings a new branch from an address that is not, unless it comes from a seed or a seed has moved. If the pool
is its own, most voters are at their addresses, and tell it of the branch. A voter needs no such rule while those run, since clones look for their originals through it, and stop. Afterwards [it does](bug-REC15-a-copy-that-starts-in-two-steps.md).

**Cost.** A non-voter that has missed both a restart and the move of every node that it knows needs a seed that answers.

**Tests.** `a_non_voter_of_a_stopped_pool_does_not_join_a_copy_that_reaches_only_it`, and its twin for a voter, which passed before.
