# ST5: work that could not get on held the outbox, and its node's commits stalled

**Found by** the independent review of `817c83f`.

**How it showed.** A write took 16 s beside a repair that could not reach its shards, and 58 s beside the top-up of a transaction that had lost its own.
With no fault at all, three writers of 1 kB every 20 ms stopped their user's other writes until they ended.

**Cause.** Repair, top-ups and compaction took room in the outbox, and kept it while they tried for a minute to fetch. An extent that was being filled kept
its room for as long as it grew, unless another user waited.

**Fix.** A repair or a top-up whose read fails gives up its room and its buffer. It waits for the failed part without them, and then queues again. A compaction
makes no new attempt after 0.5 s, and the leader hands it out again. While anyone waits for room, an extent is sealed if it has been open for 2 s, or would not
be full in 2 s at the pace of the last 100 ms.

One that would be large enough to be coded by then only shrinks to 1.75 MiB, and gives the rest of its room up. At first it was sealed too: four writers of 2 MB/s
on one stand-in made 142 extents where they had made 8, and their data took 2.9 times its size in flash, not 1.34.

**Tests.** `engine::slow_writers_that_share_the_outbox_still_have_their_data_coded`, `engine::a_repair_that_cannot_reach_its_shards_does_not_stall_its_nodes_writes`,
`test_storage.py::a_transaction_that_has_lost_its_shards_does_not_hold_up_its_nodes_other_commits`, `test_storage.py::slow_writers_do_not_hold_up_another_commit_of_their_user`.
Compaction's part has no test of its own.

**Cost.** After a failed read, an extent is fetched again from its start. Slow writers make smaller extents while the outbox is short, and the smallest are copied, not coded.
