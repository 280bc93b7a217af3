# How does a step cost the directory by nodes, and a finished field take ten bytes a tile?

**The problem.** After [many-ranks](many-ranks.md), each rank still had two log entries, and a lock and a map entry for each variable. 65,536 ranks of ten variables took the leader
20 s a step. A field of 32,768 tiles took 15 MiB for its entries alone. Four fifths of a step's bytes missed the packs, so extents averaged 20 KiB.

## Options for the map

| Option | Why not |
|---|---|
| The node interleaves its ranks' bytes, so that their union is an ordinary tile | The directory would need no change. But a rank would read its own 16 KiB as 256 runs all over 2 MiB. |
| A tile whose source is chunked, as in HDF5 | Offsets in the source would no longer ascend with those in the array. Planning, counting and losses all rely on that. |
| A finished step's table as protected data | The directory needs the table to count references and to find losses, and it does no I/O. |
| Compress the map's cold leaves | It saves memory, but no time. |
| A regular lattice, by its cuts along each axis | Valid by construction. But it takes no edges, and no members that a later write has cut. |
| **A mosaic: one entry with the union's shape, and a table of any members** | Chosen. |

Searching, cutting, overlays, staging and retiring go by the shape, and did not change. A cut gives each part a table of its own, so entries share nothing. Readers get the members, so
nodes know nothing of mosaics. Each column is kept as differences with repeats: 512 tiles of a lattice take under 80 bytes.

Ranks do not always end together. In `bench/ranks.py` each thread stands for several, so no two tiles of an entry touch. So the leader also joins tiles afterwards. An entry has one birth,
so it joins only those that no kept version tells apart. Each member keeps the version that wrote it, or `wait_for_change` would wake for a neighbour's tile.

What is left is mostly the series: 926 bytes for each node's pack. 256 nodes take 231 KiB, and their 64 mosaics the rest.

## Options for the log

| Option | |
|---|---|
| An entry for each rank, made cheaper | 2 s are 3 µs for each lock and tile. We reckoned 3 to 4 s at best, and more for batches, and did not build it. |
| One entry, and empty ones to give each rank a version | A reader at one of those versions would see commits of later versions, or miss earlier ones. |
| **One entry and one version for up to 128 ranks** | Chosen. It changes one sentence of the documents: such commits share a version. |

A joint command only ever succeeds. If anything is wrong for any rank, nothing happens, and each sends its own command. So waiting, refusals, quotas and repeats have one implementation.
The cost is that one aborted rank makes the other 127 go alone.

Locks stay one request for each rank. One lock for the node's box would keep a rank that has ended waiting for the slowest of its node, which may be waiting for it in MPI. The same tile of
ten arrays is one claim, indexed once.

**A wrong guess.** Joint entries alone made overwriting slower: 4,096 × 10 took the leader 2.1 s, from 1.4. End calls came in random subsets, and each tile was cut off the end of a mosaic,
which encoded the rest again. Cuts now halve, and a commit waits a few milliseconds for its node's other ranks. Together with the new packs, that took 0.5 s.

**Changes of shape.** An overlay held 16,384 tiles. At 32,768 it was merged midway, along a ragged outline, and the step took 21 s. It now holds 65,536, and a merge moves a few thousand in each entry.

## Packs at the store

[many-ranks](many-ranks.md) made packs only at end calls, since an earlier pack would need topping up. It does not, as long as each rank keeps its bytes: a pack that is turned down is made again.
That happens with no fault too. If one rank commits and the rest end seconds later, the pack looks mostly dead, and compaction frees it. Freeing the ranks' memory early was ruled out for that reason.

Ranges of up to a third of an extent are packed, with their edges. They are held uncompressed, and the pack compresses them. Longer ranges need an extent each, so 128 ranks need 4 GiB for
extents of 32 MiB. A node now has an eighth of its memory for that, less 1 GiB, and uses only what it could send in 3 s.

## Measured

65,536 × 10 in `examples/scale`, which decodes and applies the entries, without Raft. Seconds of processor, for locks and commits:

| After | First tiles | Tiles again | As a batch | Machine |
|---|--:|--:|--:|---|
| Nothing | 20.0 | 20.5 | | busy |
| Joint entries and mosaics | 1.7 | 2.1 | 2.8 | busy |
| Shapes checked once for all variables; a mosaic that is one stretch counted without its table; no search for deadlock without a blocker | 1.3 | 1.7 | 1.8 | busy |
| The same, three runs | 0.56 to 0.59 | 0.78 to 0.83 | 0.95 to 1.2 | idle |
| With a series for each tile | 3.3 to 3.6 | 4.8 to 5.4 | | idle |
| With eight ranks in an entry, none of them neighbours | 17.5 | 32.9 | 19.0 | very busy |

The last row is the cost of the design. Scattered tiles must cut the mosaics that joining has made, which is slower than replacing single entries was.

With `bench/ranks.py` at 4,096 × 10 on a busy machine, packs at the store took the stores from 1.5 to 3.0 s down to 0.4 to 0.5 s, and extents from 20 KiB to 3.3 MiB. A node has 4 MiB of each variable there.
128 ranks of 4 MiB made extents of 1.8 MiB before, and of 52, 52, 16 and 7.6 MiB after. We believe that the low runs met the limit on held bytes, but did not confirm it.

| 128 ranks on a node of 64 GiB, mean extent in MiB, single runs | 36 MiB each, at full speed | 34 MiB each, at 5 MiB/s |
|---|--:|--:|
| Before | 29 | 4.4 |
| 36 MiB of the new room for whoever comes first | 24 | 5.1 |
| An even share, up to 40 MiB | 31 | 5.2 |
| Also for the tails of ranges | | 8.5 |

The slow writers' longest end call grew from 0.4 to 1.5 s with that.

**Overlays again.** Reading slabs back sometimes took 6 to 12 s in place of 1. The last writer left the overlay half merged for five seconds, and readers fetch every layer. The leader now finishes
at once, and a boxed page leaves out what is hidden. Then, on the idle machine, changes of shape took up to 4.5 s at 4,096 × 10, and one of three at 32,768 × 1 took 28 s and had 639 commits refused.
Two things made outlines ragged: the last entry's 128 gaps, and a step that added to a half merged overlay. Both are now ruled out. That the second caused the refusals is inferred; we did not reproduce them.
On four busy cores, a change of shape then took the leader 0.5 to 0.6 s at 4,096 × 10, where it had taken up to 2.8, and 1.1 to 1.3 s at 32,768 × 1, as a first step does. It was not timed again on the idle machine.

## What stops the remaining aims

- **No refusals at any size.** A begin cannot wait for other ranks' ends, and an end call has 10 s. So there is always a barrier that is too large. It has moved from about 300,000 tiles to over ten
  million that share packs, or a million that do not. Scattered tiles have not gained. To go further, series would have to be listed while ranks store.
- **Extents of slow ranks.** 128 extents of 32 MiB are 4 GiB for the end calls to send. In 3 s that takes 1.4 GB/s, and a node here sends about 0.8.
- **Tiles too large for packs** keep a series each, about 950 bytes, and more for their edges.
- **A transaction of 786,000 pieces** took each voter about 3 s. Appending to the map now skips a search; the gain was not measured.
