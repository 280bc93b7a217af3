# A view in any order of access

**Problem.** In 0.1 a view held only whole blocks of 1 MiB. A loop down the columns of 365 time steps needs 365 blocks at once, a
stand-in allows about 32, and so every element was a fault. Summing the columns of 512 MiB took 0.5 s with 10 steps, and was stopped after
20 s with 365. A random point fetched 1 MiB. Thirteen of the ordinary programs in `bench/programs` were too slow for the first reason.

The code is in `saltpan-client/src/pager`: `predictor.rs` and `walk.rs` decide, and are pure; `piece_window.rs` and `pieces.rs` act. Unless
stated, figures are single runs of `bench/access_orders` on a quiet 32-core AMD EPYC, with three stand-ins of 256 MiB. The commands and
the raw lines are in `bench/results/access-orders.txt`.

## The decision

Sweeps keep their blocks. A fault that no sweep explains gets **one page**, and the same thread's next faults say what it is doing.

| The next faults | What it gets |
|---|---|
| Go on from that page | 32 KiB, and then whole blocks. In a block that it has lost before, it must go on for 256 KiB. |
| Come at equal distances, four times | A *walk*: a piece of every row, fetched in batches of up to 256. Together they are a *strip*. |
| Neither | A page each. Pages that are missed soon after their eviction lengthen their trail, as blocks do. |

When a thread runs off its strip, the walk moves on, and the pieces grow eightfold, up to 256 KiB or to what all rows can afford. So one
time series costs a page of each row, and a pass over all columns soon reads whole compressed frames. A view that fits in memory is
still mapped whole, once a walk has moved or many pages have been missed.

This is the only predictor. The node never guesses what comes next: it only measures reuse, to choose what to evict.

## Two ways to show a piece

| Design | Reading 1,500 steps | Reading and writing them | Most pieces |
|---|--:|--:|--:|
| **Copied in by `UFFDIO_COPY`**; write-protected, saved and dropped | 18 ns for each element | 51 ns | what memory holds |
| A private mapping for each piece, moved into place by `mremap` | 24 ns | 68 ns | about 10,900 |

The second is the signal mechanism's (`SALTPAN_FAULTS=signal`), which has no userfaultfd, so both stay. I had expected it to be
several times slower. It is not, because the node's reads dominate both; what rules it out as the default is `vm.max_map_count`.
A third design, a sparse shared file for each view that the node fills, would save a copy. It needs write-protection of shared memory, which
early RHEL 9 lacks, and has no signal fallback. It was not built. A kernel that cannot write-protect at all serves writable views in blocks.

## Results

![Time for each element against the number of time steps](any-order.png)

| Time steps, 512 MiB | 10 | 365 | 1,500 | 3,000 | 6,000 | 12,000 | 24,000 | 40,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Reading, ns for each element | 2.9 | 5.9 | 18 | 28 | 29 | 36 | 76 | over 300, on a busy machine |
| Flash read ÷ the array | 0.2 | 0.4 | 0.7 | 1.8 | 4.0 | 5.7 | 7.2 | |

| Asked | Measured | |
|---|---|---|
| No doubling of the steps triples the time | At most 2.1 times from 1,500 to 24,000 steps; 3.1 times for the two doublings before | Missed at 40,000 |
| A random miss fetches 64 KiB at most | 5 KiB on average; 19 KiB from flash if compressed | Met |
| A random miss takes 3 times a direct read | 510 to 540 µs | Almost surely missed; no direct read was timed |
| Transposing 1 GiB takes 5 times a copy | 5.3 times for noise, and 13 times if it compresses | Missed |

- **The cliff has moved, from 32 rows to somewhere between 24,000 and 40,000 on a stand-in.** A page is the least that a row can take, and 40,000 pages are
  160 MB. A strip that does not fit keeps its oldest pieces and streams the rest, so the cost grows with the part that is missing. But it
  is microseconds for each element in that part. The program is told so, once.
- **A strip under 64 KiB decodes each frame several times.** That is the second row of the table, and the gap between the two transposes.
  A transposed copy in local spill would make it two passes. It was not built.
- **Rows that are closer than a block cost one extra sweep**, because the first column looks like one.
- **Several threads that walk divide the room.** Eight threads took 49 ns for each element at 365 steps, where one took 18. At 1,500 steps they
  were stopped after 15 s, where one took 6.8 s. Letting fewer run, with wider strips, would be better.
- Writing 40,000 steps of 1 GiB on a node of 16 GiB was stopped after 45 s on a busy machine. A writer's strip is bounded by what an end call can flush, 512 MiB.
- Still slow among the ordinary programs: reversing four axes and 32 × 32 tiles, which touch a quarter or more of the array's pages in
  every pass; `svds`; a track that drifts through the rows, which is taken for a walk; and 100,000 random points, one round trip each.

## Thin strips that are written

Each piece that is stored apart is an entry in the transaction's map, and then in the directory. At 4 KiB, 1 GiB is 262,144 entries, which is a
stand-in's limit for one commit.

1. *Write strips into the range's extents as they come* (`ab775c5`). Reading them back decoded a frame for each page. And the first
   column's pass stored whole blocks of zeros, which every later strip then fetched. 4,000 steps did not finish in 30 s.
2. *Gather strips in local spill, and protect whole blocks.* Not built. When rows are shorter than a block, every block is completed by the
   last strip, so the end call would have to rewrite the whole array within its 10 s.
3. **Keep thin strips in their own uncompressed extents, and merge them as they pile up** (`gateway/session/merging.rs`). Once a range has
   32,768 runs, eight thin neighbours are read back and written as one, and the thin extents are freed before any commit names them. The
   end call never merges. A block with only a page here and there stores just those. The same case took 17 to 30 s on a busy machine,
   together with the cures below. The price is that thin strips are protected, and then written again.

## What went wrong

- A strip that had been sized for more room never narrowed, and was streamed for ever. Now a lost row starts a narrower strip.
- The faults of one streaming walk aged the other walk until it was forgotten. The clock now ticks once for each strip.
- A loop that takes 20 KB of each row moved its strip forwards and backwards in every row, and fetched 6.5 times the array. A thread that
  turns back, or goes along its row, now lengthens the strip instead: 1.2 to 2.2 times.
- Sixteen rows that were each swept were taken for a walk, and had no read-ahead. A lasting walk of few rows goes back to blocks.
- Pieces are the program's own memory, so the node would count them twice: as its allowance, and as a reason to lower that. The pager
  reports them, and is believed up to its allowance.
