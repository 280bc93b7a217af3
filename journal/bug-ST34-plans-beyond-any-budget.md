# ST34: nodes were killed for the plans of reads, and for memory that they had freed

**Found by** an independent tester of the core.

**How it showed.** With no fault, voters of 64 MiB that served six programs were killed for memory after some minutes of crossing sweeps, batches, snapshots and reads of one small array.
Once the cause was known, 24 readers of one block killed a node within a second: one of 64 MiB if the block was in 65,536 pieces, and one of 256 MiB if it was in 262,144.

**Cause.** There is no leak. A profile of a serving voter's heap showed this:

| What | MiB | Counted? |
|---|--:|---|
| The plans of reads, at a peak | 9 | No. A plan takes about 50 bytes for each piece, and a user may have 32 reads or more under way. |
| Freed, and kept by glibc | 5 to 19 | No. It was given back only when the directory shrank by 4 MiB. |
| The tables of Reed–Solomon | 8.4 | A constant. |
| The directory, and Raft's log | 8 and 4 | Yes. |

**Fix.** A read whose plan passes 2,048 pieces drops it, waits for room in a budget of M/16 for each user, and plans again (`gateway/plan_room.rs`). A plan that is larger than the budget runs alone.
A node whose own memory is over half of its cap gives back its free heap five times a second.

**Cost.** A block in very many pieces is planned up to four times, and few are read at once. The 24 readers took 6.5 s on a node of 1 GiB, against 3 s, on a busy machine; that node's peak fell from 360 MiB to 115.
A small read of such a block does not look for it in the cache while the budget is taken.

**What it does not change.** A voter of 64 MiB still has little to spare: in the tester's workload its own memory reaches 46 MiB. The budget is for each user, like that of loads.
The plans of `locate`, and of a writer's own rewrites, are outside it.

**Tests.** `test_many_readers_of_a_block_in_tiny_pieces_do_not_kill_their_node`, `a_large_process_gives_back_the_holes_in_its_heap`.
