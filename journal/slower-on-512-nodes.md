# Why were lookups, commits and the storm slower on 512 nodes than at `e205239`?

**The problem.** [The last run](separate-machines-0.4.md) made 376,000 lookups a second against 1,250,000, and 16,000 small commits against 26,000. Its storm took 27 s against 13.5, and read back twice the bytes.
It had 64 machines for the nodes where the earlier one had 80, and one of them was three times as slow as the median. The two commits never ran on the same machines.

Here both were built, and run on one machine of 32 cores at a load of 130 to 300. Times mean little there, so the figures are processor time, which still varies by a fifth between runs.
**No code was changed for speed.** Two guesses were wrong, one cause is shown, and one is only modelled.

## Lookups: not the mailboxes

`saltpan bench directory --commit-pause-ms 1000` under `taskset`, with the clocks of the nodes' and clients' processes read at each phase. `e205239` has no mailboxes.

| Microseconds for each lookup, nodes and clients together | `e205239` | `994d467d` |
|---|--:|--:|
| 60,000 stripes, as in that run; 8 nodes and 64 clients on 4 cores | 202 | 213 |
| … 96 nodes and 288 clients on 16 cores | 307 | 332 |
| 2,000 entries, so nearly all in memory; 8 nodes and 64 clients on 4 cores | 36 | 41 |
| … 4 nodes and 128 clients on 2 cores | 67, 61 | 67, 77 |

So with up to 64 clients for a core a lookup costs 0 to 26% more, and not three times as much. With stripes a lookup costs five times one from memory, since many go to a holder.
Each client waits for its answer, so the slowest machine's holders can set everyone's rate. A third of the speed, on four fifths of the machines, would give 333,000. That fits, but **it was not shown**, and nothing was tried beyond 96 nodes.

## Small commits: a quarter dearer, in no one place

| Microseconds of the nodes for each assignment | `e205239` | `994d467d` |
|---|--:|--:|
| 8 nodes, three runs side by side | 1,155; 1,212; 1,275 | 1,496; 1,597; 1,633 |
| 96 nodes | 1,617 | 1,966 |

This regression is real. In the third run's profiles, about 40 µs of the difference are the tagged encoding that [rolling upgrades](../CONTRIBUTING.md#gates) need, 35 tokio, and 45 allocating and copying. No function of ours has 0.5%.
Against `668aae01` a quiet machine has commits 3 to 14% slower, and the leader's thread at 43 µs for each against 38. The commit log came between those, but is not to be seen in the profile. Nothing was found to remove.

## The storm: not the pacing

Pacing starts when a small write meets *another* payer's large ones. The storm has one user, whose bystanders only read. On even nodes it is as quick as it was:

| `bench storm --nodes 20 --memory 1GiB --writers 40 --each 100MiB --last-moment`, flash in memory | `e205239`, 6+2 | Now, 12+3 |
|---|--:|--:|
| First store to last end, s | 1.8 | 2.1, 1.6 |
| The busiest node's processor time, s | 1.43 | 1.38, 1.27 |

What changed is the stripes' width. One machine of 64 is in 23% of the copysets of 12+3, and one of 80 was in 10% of those of 6+2. The model of `placement/study.rs` was rewritten for both widths, with twelve stripes in flight from each node and links as its only limit:

| Seconds until a node has sent all: median; last | Even machines | One is three times as slow |
|---|--:|--:|
| 85 machines, 6+2 | 9.9; 10.0 (measured: 8.3; 13.4) | 9.3; 18.3 |
| 64 machines, 6+2 | 12.9; 13.0 | 12.2; 24.3 |
| 64 machines, 12+3 | 13.0; 13.1 | 21.5; 23.7 (measured: 17.6; 26.7) |
| … with that machine named as slow from the start | | 13.6; 13.9 |

So fewer machines and one slow one are enough to explain the doubling, and wide stripes pass that machine's delay on to the median writer. This is a model, and not a measurement.
Leaving a lagging copyset sooner might help the median. It was not tried: the last writer would be on the slow machine in any case.

## The read-back: going round slow holders

A part whose holder is named as slow, or has just failed a call, is decoded from twelve other shards. So a share *f* of such parts multiplies the bytes by 1 + 11 *f*. The storm now reports both.

| The storm above | `read_back_share_decoded` | `read_back_amplification` |
|---|--:|--:|
| No fault | 0 | 1.000 |
| One node stopped for 90 ms in each 100 | 0.047 | 1.515 |

Twice the bytes means that 9% were decoded. That run did not record the share; in others on those machines 6 to 20 nodes of 517 were named at the end.

| Option | Against |
|---|---|
| Read from a slow holder when the reader has no room to decode | A link of 30 KB/s would then stall a sweep, as it did before [nodes were named](slow-nodes.md). |
| Race the holder against the decoding | It keeps the slow link full, and its trials need it free. |
| Decode from the blocks that a sweep reads anyway | The right one: it makes the detour nearly free. Blocks are fetched one by one, so it needs reads by the stripe. Not built. |

## The leader in a step: its growth with the bytes was not reproduced

| `bench/ranks.py --grid 64x64`, seconds of the leader's thread for a step and its read-back | |
|---|--:|
| 16 nodes, pieces of 1 KiB | 0.31 to 0.50 |
| … of 16 KiB | 0.32 to 0.58 |
| 32 nodes, 16 KiB; of them as a batch | 0.27 to 0.37; 0.35, 0.37 |

All five voters' threads together were 4% of that last profile, and flat. On 512 nodes the leader's thread was busy for 38% of the steps' time with the small pieces, and 54% with the large ones, whose steps took three times as long.
So much of its growth may be what it does for each second, such as answering heartbeats. Only a profile at that size can tell.
