# Overlays: tiles over slabs, one commit at a time

**Problem.** [Cuts](cuts.md) left one case, and called it cheap: ranks that commit tiles *separately* over the slabs of the sweep before,
or slabs over tiles. Each commit cuts every old entry. We had guessed 3 µs a cut. The scale model measured 23 µs, and 576 ranks at one
barrier ended in `OutcomeUnknown` after 9.3 s. The site has 1,000 ranks, and importing by day and then sweeping by tile is ordinary.

The million cuts are all undone by the last rank. They exist only because every version between the first commit and the last can be read.

## Options

| Option | Why not |
|---|---|
| Make a cut cheaper | A tenth would do for time, but a million retired tiles are 480 MiB until the sweep's readers end. |
| Split at begin, which has no time limit | The same million entries, all live. |
| Have the leader apply waiting commits as one | They would share a version, or some versions could not be read. Both break a promise. |
| Never cut: the newest entry wins | Quotas, freeing and `RangeLost` would each need a subtraction of boxes, to any depth. |
| **One more layer, for as long as the sweep takes to end** | |

## What was built

A commit that would cut 16 entries or more for each box of its outline goes into the array's *overlay*, if anyone else holds a lock on the
array. Readers already knew two layers, from batches. The overlay is a second versioned map, so every version in between is exact.

The last writer finds no other lock. It *merges* the overlay first, along the outline of all the commits, which is one box with its own tile
missing. A merge is invisible, so it is paced like a split. Whatever would cut the overlay or lie over it (a second write to the same bytes, a batch, a
truncation) also merges it first, if there is [memory for that](bug-DIR14-batch-under-an-overlay.md), and no reader sees a third layer. If the last writer has died, the leader merges after 5 s of quiet.

We first meant to leave all merging to the leader. But a reader fetches both layers, and the next sweep begins within a millisecond:
it would have read everything twice, and kept a third copy on flash.

## Results

`saltpan bench scale --side 24 --stripes 40000 --nodes 16 --memory 2GiB --sweeps tiles,slabs,tiles`, one run each, on a busy machine:

| Slowest end call of 576 | Before | After |
|---|--:|--:|
| Slabs over tiles | `OutcomeUnknown` at 9.3 s | 0.84 s |
| Tiles over slabs | `OutcomeUnknown` | 0.33 s |

The simulation seldom crosses 16 entries. With the threshold set to zero its voters applied 48,546 overlaid writes in 200 seeds, and broke no promise.

## What it costs

A snapshot taken in the middle of such a sweep keeps, and reads, both layers. A rank whose commit has more than 256 runs and tiles still cuts.
[DIR4](bug-DIR4-overlay-that-cannot-be-merged.md) and [DIR6](bug-DIR6-part-starved-by-overlays.md) later let such a commit, and a truncation, cut the overlay without a merge.
