# A scale model of the site's job

**The problem.** A sweep of 60 TB replaces a million stripes, and nothing had ever run one. The campaign has 700. The
directory's own harness had the right number, but no log, network or holders, and ids in order where real ones were random.
So a barrier that took the directory 13 to 44 s went unnoticed through a release.

**The choice.** Keep every count and shrink the bytes: `shard_size` may now be one page, so a 6+2 stripe is 24 KiB, and a version of
the field takes 33 GB of flash. No code path is special to the model. Two sizes follow the stripe's, or the model would measure
something else:

- The least size worth coding is two shards. At 512 KiB every tiny stripe would have been three copies.
- The outbox holds at most 512 stripes. By memory alone it would hold 30,000, and an end call would time their flush, where a
  real node's holds 17.

| Other ways | Why not |
|---|---|
| A million small commits, as `bench directory --entries` loads | It is another map: the point is a thousand transactions of a thousand stripes. |
| Stripes of 2+2, or copies, in half the flash | Holders would have half the shards to track and to collect. `--stripe 12KiB` is there for small disks. |
| The simulation | It has no clock for the processor, which is what ran out. |

Ranks meet *before* their end calls, so that all the commits arrive at once. Each reads its neighbour's part, which another node
wrote, and the bytes differ from sweep to sweep, so neither a cache nor an old version can pass the check. The other user's
connection is made by a thread with another effective user id, because a second connection of the same user would share the job's queues.

What it leaves out: stripes of 24 KiB are under one frame, so none is compressed, and all have the same length.

## Figures

1,024 ranks on 16 nodes, on an idle AMD EPYC of 32 cores ([raw](../bench/results/scale-model.txt)). Each column is one run. The time is from
the barrier to the last end call on the first node, or for a batch to its publication; all nodes' calls had returned without error.

| 1,048,576 stripes | An entry for each extent | Series, 6+2 | With overlays, 3+2 | Aim |
|---|---|--:|--:|--:|
| Slabs, s | one sweep did not end in 170 s | 0.60 | 0.37 | 2 |
| One batch, s | | 1.00 | 0.72 | 2 |
| 32 × 32 tiles over slabs, s | | | 0.54 | 2 |
| Map entries on slabs; after tiles | | 1,041 | 1,041; 47,939 | |
| The directory's memory on slabs; after tiles, MiB | | 32.4 | 31.7; 71.8 | 32 |

**No run of the full size has reached its end.** In the last, the second sweep on tiles was still running after 245 s, where the first took 102, and we do not
know why. So at this size the slab sweeps were checked by a page of each stripe, the tiles were not read back, and the other user's wait was not
reported. With 576 ranks and a twentieth of the stripes, whole runs were right, and that user waited 0.48 s at most.

## What it found

- **Tiles over slabs were quadratic.** Each rank's commit cut every old entry. 256 ranks took 1.5 s, and 576 ended in `OutcomeUnknown`. No
  test had had more than a few dozen writers of the other shape. That led to [overlays](overlays.md).
- **A node fetched written blocks back from their holders**, to cache them, whenever their stripe had left its memory first. With real stripes that is
  rare; here it was most of them. It now caches only what it still has.
- **A short read over tiles cut every tile in its span**, 3 ms for 576 of them. It now tests their boxes first.
- **The old map's compaction** took 24 KiB extents for fragments, and rewrote the field. Series cured that by the way.

## Wrong guesses

The first version read every byte in every sweep, a block of 1 MiB at a time. That is 6 million reads of 4 KiB, of which the disk does
60,000 a second, and 260,000 of them were queued at once, so any small read waited 1.4 s. A real rank has less than a stripe under way. So requests are
scaled with the stripes: a sweep reads one page of each, which makes the same lookups, and the last pass reads every byte, a stripe at a time.

We first put half of the directory's 32 MiB down to sets of holders. It is 30 bytes for each stripe, as the directory reckons them, and the sets are 2 MiB.
