# REC16: nodes of a copy that are set up like a move join the original (open)

**Found by** the developer who fixed [REC15](bug-REC15-a-copy-that-starts-in-two-steps.md).

**How it shows.** Nodes of a copy that has never run reach the original while their own originals are down. They join it, and their programs read and overwrite its data. That takes `seeds` that a move would have too: one is
a node of the original, or all of them run and have found their originals down. Or the original is being moved itself, so that its nodes hear any caller.

**What was tried.**

| Evidence | Result |
|---|---|
| The caller's `seeds` name only the copy's machines. | It tells, and is now used: [REC17](bug-REC17-a-copy-with-its-own-seeds.md). |
| The copy's other nodes answer. | They need not have been started. If they have, they stop as clones within a second or two, and a clone beside a move is a fault that the pool must survive. |
| The old address is deserted. | It is in both cases. |
| A mark on the disk, or the machine's id. | The copy is made while no saltpan runs, and a move may be to another machine too. |
| The `seeds` of the nodes that stay must name each new address. | That would close it, by making the operator confirm each move on every node. But `address` may change between starts, with no other step, and a pool must come back from two such changes unattended. |

**No code can prevent the rest** while that is so. [The proof](histories.md#a-copy-that-is-set-up-like-a-move-rec16) is with the others. A copy whose key has been rotated, as the runbook says, reaches nothing.

**Test.** `two_voters_of_a_copy_whose_seeds_name_the_original_do_not_join_it`, which is expected to fail. `two_nodes_may_move_at_each_restart` demands the opposite of such a run.
