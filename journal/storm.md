# The flush storm

**Problem.** 1,000 writers end their transactions at one barrier, 200 MB each, four in five of them in
2% of the array. If ranges had owners, a few nodes would get 43 times their share (on paper). And when
every node's memory is full of its own dirty blocks, nobody has room to receive.

**Design.** The writer picks the holders ([placement](placement.md)), so the address plays no part. A
holder grants credit for each large shard from a budget that only receiving may use, so the queue is in
the writers' bounded outboxes, and a full outbox slows the program. An end call then waits for no more
than an outbox, however much was written.

## Measured

`saltpan bench storm --writers W --each 200MiB`, with bytes that do not compress, all read back on
another node. One run of each. Machines of two cores, unless it says eight; the 512 nodes shared 234.
Raw: [`scale-storm.txt`](../bench/results/scale-storm.txt). *Late* is `--last-moment`. *Of the wire* is
what nodes sent, against plain TCP on the same machines (`saltpan bench wire`). The disks could do 1 to
4.6 GB/s each, and were never the limit.

| Nodes | Writers | Saved, GB/s | Of the wire | Busiest ÷ mean | End call: median, 1%, slowest | Bystander's read: median, 1% |
|---|---|---|---|---|---|---|
| 8, eight cores | 16 streaming | 2.8 | 64% | 1.00 | 4, 5, 5 ms | 11, 27 ms |
| | 16 late | 2.8 | 64% | 1.00 | 25, 41, 41 ms | 11, 29 ms |
| | 32 late | 3.2 | 72% | 1.00 | 37, 51, 51 ms | 12, 29 ms |
| 8 | 16 late | 1.4 | 54% | 1.00 | 59, 93, 93 ms | 37, 79 ms |
| | 32 late | 1.2 | 47% | 1.00 | 63, 120, 120 ms | 34, 100 ms |
| 32 | 64 late | 4.3 | 49% | 1.11 | 62, 120, 120 ms | 30, 110 ms |
| | 128 late | 4.6 | 52% | 1.08 | 74, 170, 170 ms | 40, 110 ms |
| 128 | 256 streaming | 12.2 | 42% | 1.12 | 56, 62, 62 ms | 42, 170 ms |
| | 256 late | 14.8 | 51% | 1.14 | 110, 210, 280 ms | 56, 170 ms |
| | 512 late | 14.7 | 50% | 1.16 | 110, 230, 290 ms | 55, 170 ms |
| | 1,000 late | 13.5 | 46% | 1.15 | 130, 270, 350 ms | 60, 210 ms |
| 512, old rings | 1,000 streaming | 16.6 | 39% | **1.37** | 180, 250, 260 ms | 25, 320 ms |
| | 1,000 late | 18.8 | 45% | **1.32** | 150, 620, 1,100 ms | 56, 330 ms |
| 512 | 1,000 late | 18.2 | 43% | 1.20 | 150, 450, 800 ms | 70, 320 ms |
| 512 of 1 GiB | 2,000 late | 18.6 | 44% | 1.21 | 310, 1,300, 2,000 ms | 130, 480 ms |

In all of these no commit was refused, no node was declared dead, and each kept to its budget by its own
count; these machines had no cgroups. With the caps enforced, 64 stand-ins on one busy machine took 1,000
writers of 2 MiB: busiest ÷ mean 1.11, a peak of 97 MiB of the 256, slowest end call 120 ms streaming and
1.6 s late. With 2,000 they saved 7% less a second, while the machine's other load grew.

A short end call is not a short barrier. Late writers wait in their writes instead: the last of 1,000
was done 12 s after the barrier. Streaming writers were done 0.26 s after it.

## What missed

**70% of the network's limit** was reached once in fifteen. On two cores, the tunnel that carries these
machines' packets competes with making the bytes, coding and encrypting them, which the wire test does
not do. That fits the ratio rising to 64–72% with eight cores, but nothing has been run on a real network.

**Doubling the writers** changed the rate by −12% to +14%, in single runs on shared hosts.

**Balance at 512** missed, and that found a real fault: see [placement](placement.md).

**2,000 writers on 512 nodes of 256 MiB: 302 commits were refused**, with `NoSpace`, after 8 s each. It
was not congestion. The directory may take a quarter of the smallest node's memory, and such nodes make
extents of 6 MiB, so that pool is full at about 350 GB ([directory-scale](directory-scale.md)). Nothing
that had committed was lost, and nothing refused could be seen. The limit is meant, and was left: the
last row is another experiment, on larger nodes.

## With the leader and another voter killed at the peak

`--last-moment --kill-two`. Every commit that returned was read back whole, no refused one could be
seen, and no live node was declared dead. The only writers that failed were those on the dead nodes.

| Nodes | Writers | Slowest end call | Slowest read | Five voters again | Repaired | Extents repaired |
|---|---|---|---|---|---|---|
| 8 | 16 | 1.9 s | 0.6 s | 4.2 s | 11.7 s | 0.03 GB |
| 32 | 64 | 0.5 s | 0.7 s | 3.9 s | 11.9 s | 0.4 GB |
| 64 on one machine | 1,000 of 2 MiB | 2.0 s | 1.1 s | 4.2 s | 12.0 s | |
| 128 | 256 | 0.8 s | 2.3 s | 5.7 s | 15.1 s | 18 GB |
| 512 of 1 GiB | 1,000 | 3.5 s | 4.3 s | 9.0 s | 16.4 s | 15 GB |

Ten seconds of each repair are the wait for a restart. The last two pools also held a campaign's
fields, so only they can be compared: repair is no faster at 512 than at 128, as copysets predict.
The stalls grow with the pool, and why was not looked into. At 1,024 nodes they may come near the 10 s.
