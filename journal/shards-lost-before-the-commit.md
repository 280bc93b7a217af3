# A shard that is lost while its transaction is open

**The problem.** For the local layouts, the simulation got writers that stay open for up to 16 s. In one of the first 1,350 runs, a committed range was
lost to two faults. A flipped bit had hit one of its shards while the transaction was open. The holder found that, and asked the directory about
the shard, which said "undecided". Four seconds later the transaction committed on the holder's old acknowledgement, while `status` said
that all was protected. Two nodes were cut off before repair came.

0.1 has the same hole, with stripes. A holder reported only the loss of shards that were *listed*. An acknowledgement ended only with the holder's
life, so a deleted file or a bad block under a long write was never held against the commit.

| Option | Why not |
|---|---|
| The holder starts a new life | That aborts all its own transactions, for one bit. |
| The end call asks every holder again | A round trip in every long commit, and two seconds if any holder is frozen. |
| The holder tells the writer | A holder that reaches the directory but not the writer could not. |
| The directory distrusts that holder for the whole transaction | One bad block would make a transaction of 100 GB send an eighth of itself again, within its end call. |

**The choice.** A holder reports every shard that it loses, listed or not. The directory remembers those of undecided transactions until they
end, and answers a record that names one with `MissingShards`. The writer places just those extents again, on other nodes, and repeats the record.
Commits, parts of batches, seals, repair and compaction all pass the same check.

**What it costs.** In a pool with no other node to use, such as one of three, the commit is refused. So is one that lost more than two shards of an
extent for good. Both used to be acknowledged.

**The wrong guess.** We first blamed the parity groups, which were an hour old. The failing seed's group was sound; only the long transaction was new. `a_shard_that_is_lost_while_its_transaction_is_open_is_replaced_before_the_commit`
sets the case up by hand.
