# Parity groups go, and the local copy becomes a cache

`8be4673` is the last commit that we measured with both. They were removed in `a726cf5`; [local-layouts](local-layouts.md) says how they worked.

## Why parity groups went

They won the case that they were made for, and lost nearly every other. Stencil + analyses in seconds, with compression off, one run each:

| | 0.1: stripes | Groups | Local copy |
|---|--:|--:|--:|
| 8 machines of 8 cores, 16 GiB, six sweeps | 91 + 20 | 61 + 7 | |
| The same, with the analyses three nodes along | 85 + 22 | 62 + **132**, 56 + **73** | 71 + 24 |
| 64 machines of 2 cores, 128 GiB, four sweeps | 76 + 23 | 71 + 7 | 60 + 8 |
| A job on 16 of those 64 | 12 + 3 | none formed | 13 + 2 |

- **A slab with one holder is read at the rate of one pair of machines**: 42 to 228 MB/s, where a machine got 395 from all. On a real
  cluster the next job lands on other nodes.
- **Repair stalled on flash that was 70% full.** A group's shards never moved, so every member was written anew before anything was freed.
- **Writers that finished at different times took five times their data in flash**, because dead members stayed for the living.
- **They made the directory larger**: 1.4 million extents for 60 TB against 950,000, and a log entry for each group.
- They were the one thing that the directory held for a transaction that had not committed, which gave commit, collection and repair each a second case.

Our mistake was to judge them by the campaign alone, in which every job runs on the nodes that wrote its data.

## The local copy

It was the eighth shard of a stripe: a whole copy in place of a parity. So the directory needed a second rule of health, shards of two sizes,
and a background job to turn copies into parity when flash filled up. All that bought was faster reads on one node, which is what a cache is for.

| Option | Flash for each byte | |
|---|--:|---|
| The copy is a shard, as before | 2.17 | The directory must know. Dropping it costs coding, a write and a log entry. |
| A stripe of 6+2, and the whole extent in a cache | 2.33 | The writer stores its own shard twice. |
| The gateway's flash cache of blocks | 2.33 or more | It is filled by a read, so the first read crosses the network, and a stencil reads each version once. |
| **A stripe of 6+2 whose first shard is the writer's, and the five other data shards in a cache** | 2.17 | Chosen. The reader only asks one more question before it goes to a holder. |

The cache needs no way to learn that an extent is dead: the writer is a holder, so it is told to delete its own shard, and the cached ones go with
it. The simulation found the hole in that at once, in 11 of 100 seeds: a shard in a lost file is never deleted. So the audit also
removes entries whose own shard has gone.

A stripe's holders used to be turned by a random amount, to spread parity. Now they follow the ring from the writer on. Parity still falls to
different nodes for each writer and ring, and a writer uses four ordered lists of holders, which the directory can keep once.

**What it costs.** The cache is lost at a restart, where a copy survived. And `locate` no longer names the writer of a stripe.
