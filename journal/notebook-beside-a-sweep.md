# A notebook beside a sweep, and the storm

**Problem.** One sweep made other users' updates of 4 KiB twenty to fifty times slower. An update syncs its lock, its shards and its commit in turn, and each waits behind the large transfers in the device.
Each node's queue was already at its least depth, two writes and four reads, but eight stand-ins share one disk. `bench/load/notebook.py` shows it.

## Pacing by delay

A depth cannot go below one, and a node cannot count its neighbours' transfers. So `flash/pacer.rs` keeps a window that may be a fraction, and spaces transfers by Little's law. Late small syncs
shrink it by a factor, and prompt ones grow it by a step, which brings the nodes to about the same window. It starts only when a small write meets *another* user's large ones, so a job alone never meets it.

An idle VM with 32 cores of an AMD EPYC and one virtio disk; one run of 6 s each. The sweep's rate alone is from the same pool, just before.

| A sync is late after; least window | Updates: median, 99th, ms | Reads, ms | The sweep: alone, beside, MiB/s | Windows |
|---|---|---|---|---|
| No sweep | 6.7, 10 | 1.8, 3.3 | | |
| Never | 129, 321 | 7.5, 31 | 1409, 1458 | |
| 5 ms; 0.25 | 20, 48 | 3.2, 10 | 1224, 1088 (89%) | 0.66 to 1.26 |
| 3 ms; 0.12 | 16, 40 | 3.1, 9.3 | 1271, 927 (73%) | 0.49 to 0.88 |

The rate alone varies by 15% between pools, so the percentages are rough. The aims were 25 ms, 100 ms and 85%. The first bound meets all three, and is the one in use.

**A wrong guess.** Late first meant 4 ms over the quickest sync that the node had seen. In a model of eight nodes on one device nothing was ever paced: a notebook that starts beside a sweep never shows a
quick one. The bound is now fixed. A drive whose syncs are slow by nature is protected otherwise: the window shrinks only while large transfers take twice their best time, and so really queue.

**Credit in turn.** Only one offer of each payer waits for a holder's inbox, so two users' sweeps get equal turns however many ranks each has. Its gain was not measured.

**Not built: a small payload in the commit record.** It would save one sync of three. Beside the sweep, the end call takes 12 of an update's 20 ms, and about half of that is the shards. So it is worth
about 6 ms, for a second place where bytes live, with its own checksums, quota, permissions and migration. Pacing met the aim without it.

**Left.** A sweep that only reads is not paced, since reads name no payer. Nor is one beside its own user's notebook. A node hears only the small writes that it holds, so a single rare update finds most nodes unpaced.

## The storm

`bench/load/storm.py --freeze`: 1,000 writers on 16 nodes, on the same VM. The aim was 1.5 times the bare disk's time for the unsent bytes, and 1.5 s more with two nodes lost.

| Each writer | Slowest end call: calm; two silent, s | The bare disk, two tries, s | First store to last end: calm; two silent, s |
|---|---|---|---|
| 1 MiB | 0.88; 1.18 | 0.27, 0.45 | 1.11; 1.39 |
| 2 MiB | 1.52; 2.01 | 0.99, 0.69 | 1.89; 2.81 |

That is one round of each. An independent tester (a model) had measured up to 1.1 s for the first when calm, and 3.1 s for the second with the losses, on another machine.

The losses now cost under half a second, by the [echo](bug-KN27-lost-holders.md#what-failed). The calm storm misses its aim, and nothing here was meant to change it: every byte is sent after the barrier, since a
slab of 1 MiB is a single block, which its view keeps until the end call.
