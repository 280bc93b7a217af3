# What the virtual disk stalls on

**Problem.** The campaign's [early sweeps](write-path.md#two-stencils-in-one) took 1.2 to 3.7 s while its three versions were large. Nobody knew whether the cause was the room, the rate, the syncs or the order.

## The bare disk

`bench/disk_versions.py` writes versions into three rooms in turn, and reads a quarter of the last. One quiet virtual machine, one run for each case but the two that have two lines. Seconds for each of eight sweeps:

| A version's GB, and what differs | Sweeps |
|---|---|
| 1.8 | 0.54 0.61 0.54 0.46 0.48 0.52 0.55 0.47 |
| 2.8 | 0.66 0.76 0.78 0.67 0.68 0.71 0.69 0.68 |
| | 0.83 0.94 0.94 0.84 0.76 0.74 0.77 0.83 |
| 2.8, no syncs or reads | 0.67 0.61 0.67 0.62 0.66 0.68 0.81 0.80 |
| 2.8, in a random order | 0.89 0.94 0.98 0.92 0.86 0.81 0.88 0.88 |
| 2.8, held to 2.4 GB/s | 1.16 1.16 1.20 1.16 1.16 1.18 1.16 1.16 |
| **3.4** | 0.93 1.05 **3.72 2.00** 1.09 1.05 **2.19 2.23** |
| 2.8, and the dead version discarded | 0.67 0.75 0.93 1.41 1.91 1.93 1.21 1.11 |
| | 0.81 0.89 1.14 1.67 1.42 1.32 1.80 1.75 |
| 3.4, likewise | 0.90 0.99 3.79 2.21 2.58 3.85 3.30 2.85 |

- **The stall goes with the room that is written to.** It begins in the sweep that first takes that past a limit, here between 8.4 and 10.2 GB. On other machines it has been 6.3 GB.
  That fits a host that caches the disk's writes, and holds the writer back at a limit on its dirty pages. The host cannot be seen, so that is an inference.
- Below the limit, syncs, order and rate bring no stall. They were not varied above it.
- **Giving the dead version back was my best hope, and it doubles the time,** also below the limit. Overwriting in place, which the pool does, is the cheapest.

## What it spends its time on in the campaign

The disk reports its requests as done in batches, so a trace cannot time one request. I fitted each batch's time to what it held. One run on a quiet machine that did not stall, with [filters](fitted-filters.md):

| | Early sweeps | Late sweeps |
|---|--:|--:|
| The disk is busy | 90% | 72% |
| … writing; µs for each MB | 48%; 246 | 51%; 404 |
| … reading; µs for each MB | 32%; 417 | 1% |
| … with table pages, the log and flushes | 9% | 6% |

So early sweeps are bound by the disk's bytes, and a byte that is read costs 1.7 times one that is written. Syncs cost little. In late sweeps the ranks run faster, and the same write takes 1.6 times as long beside their memory traffic.

## Not built: ranks in turn

All ranks commit at the end of a sweep, so the pool then holds three versions. If a node's outbox served the older of its two ranks first, that one would commit at about 0.6 of the sweep, and the other could reuse its room.
The peak would be about 2.6 versions, which is what the filters reach four sweeps later. It would make one program wait for another of the same user, for a gain that only such a disk shows, and that is smaller than the spread of these runs.
