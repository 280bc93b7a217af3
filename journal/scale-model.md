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

None of those runs reached its end. In the last, a second sweep on tiles was still running after 245 s, where the first took 102.

### Whole runs, and a wrong answer

Three later runs of the full size, with stripes of 3+2, reached their end and compared every byte. **Both that swept tiles over tiles read wrong bytes.**
Here the time is from the barrier to the last end call on any node. After it comes the other user's longest wait.

| Seconds | `slabs,batch,tiles` at `7ccdd74` | `slabs,tiles,tiles` at `7ccdd74` | The same at `5f8ac40` |
|---|--:|--:|--:|
| Slabs | 0.70; **2.25** | 0.55; 0.21 | 0.81; 0.30 |
| One batch | 0.67; 0.22 | | |
| Tiles over slabs | 0.91; 1.14 | 0.86; 0.22 | 1.33; 0.21 |
| Tiles over tiles | | 0.66; 0.79 | 0.89; 0.89 |
| Every byte, after the last sweep | right | **wrong** | **wrong** |

No node failed, and no call gave an error. In the last run 4 pages of 3.1 million were wrong. Each began with
a zero word and had no right one, and was still wrong when the same transaction read it again. Each was a tile's first row in plane 999 or 1,007, of 1,024;
the run before had at least three wrong reads, two of them in planes 997 and 998. The cause that we found is in
[pages that come in several answers](pages-in-several-answers.md), and `4ffedf9` mends it. **None of these runs has that fix.** The reads within the sweeps, of one page in three, were all right in the last run.

The sweep that did not end was not seen again: tiles over tiles took 73 and 86 s, though with no batch before them, and its four sweeps were not repeated.
So it is unexplained. In a profile of reading tiles the allocator has 18% of the processors and testing tiles' boxes 4%. The wait of 2.25 s is unexplained too.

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

## After the fix

With [the cause of the zeros](pages-in-several-answers.md) removed, one full run of slabs, tiles and tiles had every byte right. Its slowest end calls took
0.75, 1.16 and 0.93 s, and the other user waited 0.57 s at most.

## The full size, with stripes of 6+2

One run reached its end, at `4ff9c8a`, with every byte right. Its output was lost but for the figures below. Two later runs at `6b6d655` **did not**: we stopped each
after 680 s, the first in the pass that compares every byte, and the second after it had filled the disk. In those two, the time after the barrier is the first node's.
That is only a lower bound: in other runs the last node's was up to 0.7 s more. All three had the machine to themselves ([raw](../bench/results/scale-model.txt)).

| | Slabs | Slabs again | One batch | Tiles over slabs | Tiles over tiles | Aim |
|---|--:|--:|--:|--:|--:|--:|
| `4ff9c8a`: the slowest end call, s | 0.68 | | 0.83 | 1.18 | 0.94 | 2 |
| `6b6d655`: the first node's last, s | 0.60; 0.69 | 0.43; 0.53 | 0.78; 0.79 | 0.67; 0.87 | 0.57; not known | 2 |
| `4ff9c8a`: the other user's longest wait, s | 0.35 | | 0.25 | **1.28** | **3.06** | 1 |
| `6b6d655`: likewise | under 0.7 | 0.98; under 0.7 | **1.44**; 0.81 | 0.85; **1.63** | **1.77**; **3.27** or more | 1 |
| `4ff9c8a`: the directory right after the sweep, MiB | **32.4** | | **32.4** | **82.8** | **46.6** | 32 |
| `6b6d655`: likewise | **32.4** | **33.9; 32.4** | **32.4** | **86.8; 86.6** | **37.0**; not known | 32 |

**The other user's waits miss the aim.** Two controls ran beside the later runs: one only slept, and one synced a page on the same disk. We have their logs of the first.
The sleeper never paused for 0.3 s, and in neither run did a node touch its memory cap. The waits are of three kinds.

| When | What was seen | Cause |
|---|---|---|
| Just after a barrier that replaced slabs with slabs; up to 1.6 s | Most nodes waited at once. In the first run the disk's control stalled too: for 0.92 s beside a wait of 1.44, and 0.37 beside 0.85. | The one disk, probably under the freeing of 8 million shards. The first barrier frees none, and had no such wait. |
| For 7 s after tiles replaced slabs; up to 1.8 s | Nearly all nodes, in begins and reads as well as in end calls. The disk's control was not late. | **The pool, and not found.** The slabs are then being collected, and 1,024 ranks fetch a map of 137,000 entries. |
| Late in the second run; up to 3.3 s | Scattered over the nodes, and only in the end call. Free space fell to nothing in that run. | Probably the full disk. Each stand-in takes the whole disk for its own, so none holds the job back in time. |

The waits at `4ff9c8a` were on one node, like the third kind, but nobody watched the disk then. The first kind is partly the model's: each of its 16 nodes frees 32 times as many shards as one of 512 would,
and all on one disk. Nothing was changed for any of them.

**The directory's memory misses the aim too**: narrowly on slabs, and by up to 2.7 times just after tiles, when it may still hold what they replaced. Compaction used to add to that.
Since `9feb728` a thin tile counts towards compacting a window only by how much of it lies there, so compaction leaves such tiles alone. Tiles over tiles left 9,428 entries in the one run that shows it; with 3+2 and before
that change they left 11,576 to 38,258. The peak after tiles over slabs did not fall, but it passes. A model of a third of the size, at `0a05e74`, had 11.9 MiB on slabs, 45 and 29 after its two sweeps on tiles, and 14.4 once
all was collected. Every byte of it was right, and the other user waited 0.31 s at most.

The model needs more disk than its two versions of 34 GB: one run took 70 GB and the other all 83.
