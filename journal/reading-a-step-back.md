# Where do a read-back's seconds go, with real ranks?

**The problem.** 65,536 ranks read ten variables back in 8.5 s, and the leader took 3.0 to 3.4 s for the step. [The replay](one-begin-for-a-node.md) of the same step takes 0.06 s and 0.48 s.

## What the profile showed

The read-back does not wait for the directory. All 32 cores are busy in the ranks' own nodes, which took 2.1 ms for each rank: a begin of 20 ranges, and ten reads of 1 KiB.

| Cause | Change |
|---|---|
| The C library's allocator was 20% of all samples. A call's blocks are freed on other threads than took them. | mimalloc on a node's workers, if it has 2 GiB and 128 MiB for each data thread |
| Each tile was a request to a holder, although 128 neighbours lie in one pack. | *Windows*: the second small read in 128 KiB of an extent fetches it all |
| A small read made up to five plans of the same tile, each a scan of the hull's tiles. | One plan, and no workspace slot |
| Ten variables were ten calls in a row. | One call for the rest, after the second |
| A node asked the directory once for each round trip while its ranks trickled in. | Begins of several ranges wait while others keep coming |

For the windows we first meant one cache for each hull, which needs no eviction. But a wave of ranks is several hulls, and each would have fetched the whole pack. So the node has one, which lasts while any range among many tiles is open.
Reading ahead from the first range would save another call. It would also fetch all ten halos for a rank that reads one, so it waits for the second.

`bench/ranks.py --grid 256x256 --side 4 --nodes 32 --memory 8GiB --voters --steps uuU`, on a quiet machine of 32 cores, one run of three steps. Seconds.

| | Begin and end | Read-back | The leader, for both |
|---|--:|--:|--:|
| Before | 3.0 to 3.1 | 8.5 to 9.0 | 3.0 to 3.4 |
| All changes | 2.3 to 2.5; 3.3 in the first step | 3.3 to 3.4 | 2.0 to 2.2 |

The aim of 0.5 s of the leader is still missed. That run lacked two small changes: a lone begin waits for others after a crowd, and a tile that came from a window is not cached again.

Each change was then left out in turn, with `--grid 128x128 --steps uu`; the second step's read-back. The host kept the cores waiting about as long as they ran, **unevenly from run to run**, and least in the first.
So these overstate the gains, and show only their rough order. The full size took 5.0 to 7.7 s to read back on that host.

| Left out | The clock | The nodes' processor time | The leader's |
|---|--:|--:|--:|
| Nothing | 0.6 | 14 | 0.20 |
| Waiting for other begins | 1.4 | 19 | 0.25 |
| mimalloc | 2.1 | 26 | 0.41 |
| One call for the variables | 2.7 | 30 | 0.46 |
| Windows | 4.8 | 76 | 0.75 |
| All of those, and bytes in the answer | 7.6 | 109 | 1.15 |

On a machine with a load of 60 to 100, 8,192 ranks on 8 nodes took the nodes 17.0 to 17.7 s before, 7.6 s with all but the one call, and 6.3 s with that. mimalloc's cost in memory was not measured.

## The leader

Its thread was profiled by itself, in two steps of 32,768 ranks.

| Share | |
|--:|---|
| 30% | Applying. That is about what the replay takes. |
| 19% | Heartbeats. A third of that plans compaction, since tiles of 1 KiB are fragments. |
| 16% | Sleeping, and waking the threads that send its answers |
| 10% | Questions that were too small for a follower |
| 25% | Raft's messages, the log, ticks, and the other user's commits |

So most of the difference from the replay goes with the time on the clock, and not with the ranks: the leader takes about 0.1 s for each second even while ranks only store. On a machine whose cores are all busy,
it also finds its caches cold each time that it wakes. A shorter step is the only cure that we found.

## The last planted bugs

| What must hold | Planted | Found by seed, when it was planted |
|---|---|---|
| Permissions are checked at the read index | `StaleRights`: a begin at a named version takes any voter that has it | 6,990,003: a guest begins after a `chmod` has returned |
| So are leases | `NoLeaseCheck` | 6,990,011: some node knows that the lease had ended by the begin's version |
| The low watermark holds until each rank has its pin | `EarlyWatermark` | 6,990,003: a heartbeat has let the version go before the pin |

The first is seen as a user would see it. The other two are checks of the nodes' state, the last by a counter in the engine. A program would notice them only as `Unavailable`, and only if a collection fell into the gap;
the checker excuses that on a node that has lost its lease.

## Terabytes

One machine writes 16 to 24 GB/s of stamped constants, mostly in copying them and in its calls; encoding is a ninth. So 60 TB would take it 90 minutes, and `bench/terabytes.py` now has a form for separate machines.
On one machine all phases have run at 0.3 TB: 12.6 s to write, 14.0 to sweep, 0.8 to restart, 2.7 to repair, and 1.3 to check every stamp. A run of 2.5 TB wrote its 25,026 extents in 157 s, with 2.3 MiB of directory, and was stopped by its time limit in the sweep.

## The barrier that rewrites 60 TB: not changed

`--example scale -- --barriers` still takes 3.5 s, or 54 µs for each rank's series of 110 extents on 60 holders. In the first sweep, a quarter of that files the series under its holders, a quarter checks that they serve,
a sixth decodes it, and a tenth checks its shape. Tables indexed by node in place of B-trees might save 40%, which still misses 1 s.
Listing series while ranks store would move all four off the barrier. But a series is complete only at its last extent, so the directory would need series that grow, and a rule to free those of a transaction that never ends.
That is a change to the stored format and to collection, and was not built.
