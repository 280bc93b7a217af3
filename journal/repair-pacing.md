# Drains that copy little, and repair that yields

The figures are from `bench/repair.py`: ten stand-ins of 256 MiB on four cores of a 32-core machine that other work kept busy, with 1.5 GiB of noise. The node that leaves holds 188 MiB.
Times on that machine are rough; bytes and processor time are not.

## A drain copies only what it moves

A task fetched the whole extent to place one shard: six reads and a put.

| Option | Verdict |
|---|---|
| The task's node reads the one shard, and puts it | Twice the bytes. |
| The draining node runs the tasks | It would have to run all of them, and rebalancing would need the opposite rule. |
| The task's node tells the holder to send it on | Chosen. The shard is read against its checksums, and crosses the wire once. |

If that fails for any reason, the task reads the whole extent as before. That also covers a damaged shard, and a slow holder is not asked at all.
A pool that has just as many nodes as a stripe is wide gains nothing, since its stripes must be cut anew.
A task also leaves a rebooting node's shards where they are. It used to replace every holder that was not up.

| One run each, before → after | Sent for each byte moved | Seconds | Processor seconds |
|---|--:|--:|--:|
| Noise | 6.28 → 1.00 | 1.74 → 0.73 | 3.08 → 0.67 |
| Data that compresses (33 MiB held) | 6.34 → 1.00 | 0.69 → 0.34 | 1.03 → 0.36 |
| Nodes of 4 GiB (140 MiB held) | 6.11 → 1.00 | 1.32 → 0.42 | 2.92 → 0.63 |

"Before" is commit `e98f7864`, so the times also have the faster parity and encryption that came in between. That is 260 to 330 MiB/s, over drains too short to show a steady rate. They were not compared with the disk's limit.

## A budget for each source

Every node ran two tasks, and all of them read from the lost node's few partners. At 512 nodes that is 1,024 tasks on 28 sources.
The leader now counts the tasks that read from each node. It allows 32, or 1 while any node has reported a program's work in the last second. Extents with no loss to spare always get 32.

| 99th percentile, quiet → beside repair | Commits, ms | Reads, ms | Repair, s |
|---|--:|--:|--:|
| Before | 26 → 73 | 7.1 → 41 | 1.6 |
| With the budget | 26 → 35 | 6.6 → 8.7 | 5.9 |
| Before, on a busier machine | 60 → 162 | 18 → 71 | 2.8 |
| With the budget, likewise | 60 → 115 | 16 → 32 | 11.6 |

The rows for "before" have under 40 samples beside repair. An idle pool repaired in 1.7 s, against 2.1 before: 670 MiB/s through the network, with 3.4 s of processor time on four shared cores.
No other budget than 1 was tried, since that is already near twice the quiet figure. Extents of up to 256 KiB are not counted.

Pacing at each holder was the other option. It would know its own load, but a task that waits there holds memory on its own node, and a holder cannot tell a repair's read from a prefetch.
The cost of the leader's rule is that one busy program anywhere slows all repair that is not urgent.

## The scrub

Its position is the start of a series' random id and an extent's number, so it means the same whatever shards come and go. The node saves it in the file that counts wear: at a clean stop, and about once a minute.
