# Repair and drains against the wire

**The aim** is 70% of the hardware's rate in an idle pool. `bench/repair.py --link 500` gives each of ten stand-ins a link of 500 Mbit/s each way, with a queue of 20 ms, so the limit is known.
A drain has its own node's link. A repair has the nine others', and needs six bytes for each one that was lost.

**A drain** already ran at 87 to 89% of its link. Moving four extents of a task at once gained nothing for it: 0.47 s against 0.45 for 320 MiB on large nodes, with no limit on the links.

**Repair** ran at 53 to 58%. It read the whole extent, six times 512 KiB at a time, and computed both parities again. These were tried, one run each, side by side on a 32-core machine that did nothing else, with 3.8 GiB of data:

| | Share of the nine links | The busiest link | Processor time, s |
|---|--:|--:|--:|
| As it was: two tasks a node, one extent at a time | 58% | 73% | 19 |
| Decode only the lost shard, in strips of 128 KiB, four at once | 54% | 64% | 28 |
| The same with four tasks a node, and two, four or eight strips at once | 58, **68**, 66% | 73, 77, 77% | 25 |
| Eight tasks, and strips of 32 KiB | 44% | 54% | 55 |

I had guessed that a task's moving its extents one after another was the limit. By itself, changing that gained nothing (56%): more reads at once only overflow the queue at the reader's port.
The links fall idle while tasks publish their results and wait for the next, so it takes more tasks, with a bound on what they read together.

Four tasks and four strips were chosen, while the pool is idle or some data has no loss to spare. A turn now lasts for a whole shard and is taken before the room in the outbox, since the other order could deadlock with a task that reads a whole extent.
That final form gave 61% against 58% in one run on a busy machine, for 16 s of processor time against 11. So the gain is small and not well established.

**What stops it.**

- **The sources are uneven.** Only a lost node's partners have its stripes, and some are in all of its copysets. The busiest sends 1.13 to 1.3 times the mean, so 77 to 88% is the most that this placement allows. That link is about 75% busy.
- **A short run's ends.** In half-second samples the busiest link carries 80 to 97%, except in the first, and in the last second or two, when a few nodes finish their tasks alone.

**Beside a program**, on the loopback, the 99th percentiles of commits and reads were 1.1 and 1.2 times the quiet ones, against 1.4 and 1.7 before. With strips of 512 KiB they were 1.7.
On links of 2 Gbit/s they were 3.1 and 3.0 times, against 2.6 and 2.8 before, from quiet figures that were 60% higher; in milliseconds they fell from 21 and 12 to 16 and 8.
There one shard of 1 MiB is 4.2 ms on the wire, which is more than a quiet read's 2.7 ms, and a small call waits behind it in the same queue. Sending repairs' shards in parts, or marking their packets for a lower class, was not tried.
