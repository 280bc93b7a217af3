# Windows that are paid for

**Problem.** [The first floor](paging-floor.md) was not one. A window counted as used once any page of it was touched, and hits cannot be seen. Of
10,000 random nests, 70 fetched over 4 times what LRU would, and one 21 times. Counting, in the traces, which fetched pages were ever touched split them in two:

- About 30 had a **wrong nest that sustained itself**, mostly a sheared box that grew along its rows and its columns in turn. One used a page in eleven, and nothing could tell.
- About 40 **needed 80 to 100% of the memory**, so that any page fetched in vain pushed out one in use.

## The design

It is in `saltpan-paging/src/credit.rs`, and replaces the running share of waste and the rule against zigzags.

- **Probes.** A sample of each window's pages is fetched, but not shown. A fault on one vouches for the pages that it stands for: a MiB on a stand-in, and less while credit is low.
- **A small LRU of the sample.** Pages are sampled by a hash of their place, as in SHARDS, so about 200 entries tell whether LRU would have kept a page that was lost.
- **Credit.** A byte that is seen in use, and that LRU would have fetched too, earns two. A byte of a window costs one. With no credit a fault gets just its page, and
  pages go strictly first in, first out, which rids memory of all that was fetched in vain.
- A stream that leaves a window with most of its probes unused has the wrong nest, and ends.

So windows cost about twice LRU's bytes at most, whatever the predictor does, and the rest is the cost of demand paging. **There are two holes.** Whole blocks have no
probes, since a hole would turn a mapping into a copy; and a long sweep may always have one block, since it would otherwise crawl when it is a little too large.

## Traces

`NESTS=100000..110000 cargo test --release -p saltpan-paging --test nests -- --nocapture`. Those seeds were run once, after the last change. The old row is of
seeds 0..10000, from which the new design was tuned. Every fault counts as a wait, also those on probes.

| ÷ LRU | Bytes: median | 99% | 99.9% | Worst | Over 4 | Faults: median | Worst | Over 2 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 1.19 | 3.3 | 9.6 | 21 | 70 | 0.03 | 3.1 | 3 |
| Now | 1.17 | 2.6 | 4.4 | **8.8** | 14 | 0.06 | **6.0** | 7 |

**Both aims for the worst nest are still missed, and that for faults by more than before.** What is left is not prediction. With no predictor at all, single pages
first in, first out take up to 8.6 times LRU's misses on seeds 0..10000, and over twice in 11 of them. Those nests walk down columns that take 80 to 99% of
the memory, and whose rows cross into new pages one by one. Only the order of hits says which page is dead. CI's thousand have none so bad, and it asserts their worst: 2 for faults, 8 for bytes.

These were tried on the 130 hardest of the old seeds. The rows are steps of one search, each on top of those above it that were kept.

| | Over 4 | Worst bytes | Worst faults |
|---|--:|--:|--:|
| Probes, with the refault's distance to say what LRU would have kept. It counts unused pages, and pages twice. | 38 | 24 | 6.5 |
| The sampled LRU instead | 33 | 31 | 6.3 |
| No second round for pages that were fetched twice, which also kept the unused ones | 24 | 15 | 6.3 |
| Two bytes of credit, not two and a half; nothing unpaid for a page that was lost | 10 | 12 | 5.5 |
| *Not kept:* evict first the page behind a row's new one | 8 | 12 | 4.7 |
| *Not kept:* a second chance, by hiding a page before evicting it (faults that wait only) | 5 | 8.8 | 2.2 |
| As landed, where refaults also earn while memory is not full | 15 | 13 | 8.2 |

The second chance comes closest, but took up to 23 times LRU's misses in faults on hidden pages. At a quarter of a fetch each, that is no quicker, so
it was built only in the policy. The last row costs in the traces, but a real room grows after the first refaults. Without it a blocked transpose of 44 MB had no credit
to fetch itself again, and took 22,687 faults where it takes 280. The second round came back for loops that have ample credit, which are those that do not fit.

## Half of the room was in the node's heap

The traces had the issue's copy of (120, 40, 41000) at 1.13 times LRU's bytes, and it took 9 s. A log of the real pager showed a room of 60 MB on a node of
256 MiB. Each gather had 256 reads under way, each of a compressed frame, and six gathers ran at once: the node's heap grew from 28 to 92 MB, and the governor took that from the
program. `fetch_many` now has 4 MiB under way on a stand-in. The heap stays at 30 to 50 MB, and the room is 115 to 140. That did more for real loops than any change to the policy.

## The warning

It told a loop with a short innermost run along the last axis to put the last axis innermost. It now says to take more of it. A loop that was paged singly for lack of
room would have been told to sort its indices; it is now told to finish with a smaller part first. Of 730 traces 15 were warned, all of which refetch, and none of random access.

## Real runs

At ef53e00 on a quiet machine of 32 cores, one run each ([raw, with the commands](../bench/results/paging.txt)). The nests ran six at a time, each on its own node.
No answer was wrong, here or in 300 other nests on a busy machine. A nest that was stopped had its loads checked, but not its stores.

| | Before | Now | Aim |
|---|--:|--:|--:|
| Traces of seeds 110000..120000, bytes ÷ LRU's: median; worst | | 1.17; **9.4** | 1.25; 4 |
| … faults ÷ LRU's misses, worst | | **5.0** | 2 |
| Nests over 2 s and their pages at 200 MB/s | 7 of 87 | **15 of 300** | 0 |
| The two blocked copies, s | over 27; over 16 | 0.58; 2.17 | 2.58; 3.39 |
| A blocked transpose of 44 MB, eight passes, s | over 40 | 0.96 | 5.5 |
| `series[ocean]` of 1 GiB, s; with `KMeans` | did not finish | 2.6; 40, which is 8.2 *T* | |
| Advection, flash written ÷ input: one expression; named gradients | 8.5 | 1.9; 4.7 | |
| A tiled stencil ÷ untiled | 11 | **1.70** | 1.5 |
| A transpose of 1 GiB ÷ a copy: noise; compressible | 5.3; 13 | **6.1; 12** | 5 |
| 4 × 4 tiles ÷ slabs: depth last; first | 1.5; failed | 1.03; 1.19 | 1.5 |
| A random point ÷ a read and a round trip: 3 nodes; 8 | | 1.6; **2.6** | 2 |
| 40,000 rows ÷ 20,000 on a node of 16 GiB: reading; writing | | 0.9; 1.05 | 3 |
| Lines of the pager | 4,208 | 3,993 | fewer |

The stencil, the advection and the series are our own programs, written from descriptions of those that gave the figures before. The stencil is in Rust, not Fortran.

**The nests.** The median takes an eighth of its allowance. Of the 15, eight were stopped at three times theirs, so how slow they are is not known.

- **Six do not fit.** A tile is small, but the loop over tiles crosses the whole array again and again. LRU in 128 MiB would fetch 8 to 400 times their pages, and be late too.
- **Five have 3 to 19 threads,** which push out each other's windows, or get tiny ones. See below.
- **One needs 119 MiB,** which is about all of the room, and fetched it 69 times. The node grants a loop of whole blocks all that it asks for or nothing, and it asks for an eighth more
  and its read-ahead. That is probably why a loop of 85 MiB fetched 0.2 GiB in two runs, and 13 GiB in two others. The traces have a fixed room, and cannot show that.
- **Three are copies by one thread,** stalled for five sixths of their time or more on thousands of faults. In profiles of such nests the nodes' data threads took 40 to 70% of the processor
  time, first of all to decode frames, and no function had over 7%.

**The stencil** in tiles fetches no more than without, but faults twice as often and stores a fifth more. **A transpose** fetches its input once. If that is compressed, the nodes read 6.5 times as much
from flash, since a strip is narrower than a frame. But noise is read once and takes as long, 35 ns for each element: the ratios differ because the copies do. That time was not profiled.

**A walk down 24,000 rows has regressed** on a stand-in. It takes 46,000 faults where the old pager took 1,158, and 41 s on a busy machine where that took 10 on a quiet one. 12,000 rows take 913 faults.

### Threads that walk

Eight threads that write 1,500 steps take 38 s and fetch 12 times the array. One thread takes 6.3 s. A log showed room for one thread's windows, and mostly two to four running.
A thread that computes for 3 ms in a wide window looks like one that waits at a barrier, so another is let in, and after 50 ms the first has lost its turn.

| A copy by columns, on a busy machine; one thread takes 8 s and 305 MiB | s | MiB fetched |
|---|--:|--:|
| As it is, twice | over 56 | 1,247; 2,119 |
| One more thread admitted, since the count is rounded down | over 56 | 1,353 |
| (a) A thread that is on a processor keeps its turn | over 56 | 1,245 |
| (a), and (b) turns are taken back when twice too many wait | 27 | 1,300 |
| (b), and turns of 10 s | 36 | 1,121 |
| (a), (b), and turns of 10 s | 24 | 866 |

None was kept. These are single runs at a load of 200, and (b) alone gained nothing. Under (a), a thread that spins at a barrier would hold up the others for a whole turn.
