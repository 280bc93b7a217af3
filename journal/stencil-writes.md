# What is left on the stencil's write side

**Problem.** The campaign's early sweeps wait for a disk that [stalls by the room that is written to](disk-stalls.md), and its late ones use 22 virtual cores of 32.
Two small changes were kept. **Neither shows in the time of a whole campaign.** A fourth extent in the outbox does, and was found too late to be tested under faults.

## Method

Two quiet virtual machines with 32 cores of an AMD EPYC, and `saltpan bench campaign --field 4GiB`, mostly ended after the stencil and so unchecked. Switches in a shared page were drawn at random for each sweep, and a fit
took out the sweep and the run. Whole runs on the second machine drifted from 27 to 40 s. [The switches and their scripts](../bench/results/stencil-writes.patch) are for `994d467d`.

## Where a late sweep goes

Of 0.79 s, the first twelfth leaves the disk mostly idle, and in the last twelfth a third of the usual work is done. During the temperature, the disk is about 90% busy and 5 to 9 ranks of 16 wait for the outbox.
During the salinity 2 do, and 10 pagers are inside a step. That is more than their processor time; I suspect that the rank that a pager wakes takes its core, and have not shown it.
I had guessed that the temperature's last extent keeps its room while the salinity is written. It does not: idle extents were all but never sealed.

The early sweeps took 1.84 s with 0.9 GB of reads, and 1.79 on nodes of 1 GiB with none. So while the disk stalls, only the room matters.

## Each change by itself

Per cent of a late sweep. The first machine had 162 sweeps that scatter by 8%, and the second 84 that scatter by 4%. So under 2% of time is noise.

| Change | Time | Processor time | Outcome |
|---|--:|--:|---|
| **Write slots cleared past the cache** | -2.0, -5.5 | -4.8, -4.7 | Kept, where several programs stream. A lone one clears as before. The cost to a few writers with a large shared cache is not known. |
| … by `rep stosb` | +0.5 | +0.5 | No gain. |
| … ahead of the fault | +0.8, +1.7 | +0.1, +0.5 | No gain. |
| The cached copy past the cache | -0.6, +3.7 | -0.8, -0.3 | Built, and taken out again. |
| Parity of 1 MiB past the cache | -0.5, +0.3 | -1.4, -2.1 | Likewise. It might slow degraded reads. |
| Staging through the cache | -0.1, -2.0 | +0.6, -0.9 | Within the noise. |
| Decoding past the cache | +0.3 | -2.7 | No gain in time. |
| A flush for 3 MiB, not 6; no gathering | -3.3, +0.2; -1.1 | -1.7, +0.7; +0.7 | Not repeatable. |
| No wait for the sync, which is unsafe | -1.4 | +0.7 | The bound for both. |
| Extents of 4.5 MiB; of 3 | -3.9; -1.4 | +1.2; +3.2 | More of them fit in the outbox. Not repeated. |
| 8 stores under way; 2 | +1.6; +0.5 | +0.6; -0.3 | No gain. |
| Windows of 4 MiB for writes; for reads | +2.2; -1.9 | -1.3; -2.9 | They take memory from the cache. |
| Eight data threads | +4 | +6 | One whole run. |

## Kept: freed flash is used at once

A freed slot can be used only after a flush, which came with the reclaimer's next tick. And puts stayed with the slab that they had begun on. So while versions shrank, each sweep also wrote to spare room.
A put now starts the flush of a lower slab that has freed slots, and prefers the lowest slab with room for a whole flush. GB that four sweeps in a row touch, in two runs each:

| Up to sweep | 3 | 6 | 9 | 12 |
|---|--:|--:|--:|--:|
| The first three versions | 9.7 | 7.8 | 6.5 | 5.5 |
| Before | 9.8, 10.1 | 8.5, 8.4 | 7.0, 7.1 | 6.1, 6.0 |
| After | 9.7, 9.7 | 7.8, 7.9 | 6.6, 6.6 | 5.6, 5.5 |

In the sweeps between, it gains from nothing to 0.7 GB, and once lost 0.2. No gain in time could be told from the noise.

**Why three versions.** One is read, one is written, and the one that is being replaced must stay until that commits. Ranks that commit in turn would not help: a reader pins a version of the whole pool, so the
slowest rank keeps every replaced slab. It would take pins by range.

## Whole stencils, and a fourth extent

Seconds for 30 sweeps, in three rounds with the order changed. *Changed* has the two kept changes, and the two that were taken out again.

| | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| Before | 39.6 | 27.3 | 35.0 |
| Changed | 39.5 | 29.4 | 34.9 |
| … and an outbox of four extents, not three | 29.2 | 25.2 | 32.6 |

On the first machine a like mix with four extents took a late sweep from 0.79 s to 0.70, in two runs against three. Switched from sweep to sweep it gained only 0.9%, [as earlier](write-path.md#each-change-by-itself);
I suspect that each switch costs the cache more than the sweep gains. So it may be worth 7% of the stencil. It takes 8 MiB more of a stand-in, which made the early sweeps read 9% more, and does nothing for nodes of 320 MiB or more.
**It is the next thing to build** ([the patch](../bench/results/fourth-extent.patch)), and needs the tests of memory and of stranded extents, whose bounds follow from the outbox.
