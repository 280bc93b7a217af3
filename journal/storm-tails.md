# A storm's busiest node, and its slowest end calls

**Problem.** On [512 nodes](results-before-0.4.md#measured-on-512-nodes) the busiest took 1.23 to 1.26 times the mean, where the [placement study](placement.md) said 1.02. And with nodes of 1 GiB the slowest end call took 4.8 s,
though the outbox was meant to hold one second. Both showed again on 96 nodes that shared 16 machines: 1.28 and 2.6 s.

## The study knew of no load

A writer left the copyset whose turn it was for one with under half the backlog. With three stripes in flight the least backlog is mostly none, so one late shard was enough. Every machine
that was a little slower than the average shed load, and the sets that had no such machine took it all.

The study now runs a storm in time, through the production placement, with a queue at each machine. If the machines differ by up to a factor of two, as ours do, it gives 1.27.

| Leave the turn when ([raw](../bench/results/placement-study.txt)) | Machines differ by up to 2: busiest ÷ mean; s | One is 10 times slower, s |
|---|---|--:|
| Never | 1.00; 19.3 | 97 |
| It has twice the backlog (before) | 1.27; 18.1 | 17 |
| … and two shards more | 1.03; 19.2 | 32 |
| Those two rules in alternate rounds | 1.12; 18.4 | 27 |
| **Twice the backlog, and either two shards more or four times the latency** | 1.13; 18.8 | 17 |

So the unevenness had been buying something: 6% of the time among ordinary machines, and a factor of five beside a bad one. The chosen rule keeps the second, and gives up most of the first.
Beside a bad machine the busiest node is still at 1.25, and should be.

## One second was the average

Each stripe that landed set the window from its own time. The median end call was indeed 0.8 to 0.9 s. But in a large pool the stripes of a writer go to four sets. Those of the quick sets landed and
opened the window, and what they let in queued at the slow one, whose stripes said nothing until they had landed.

| 96 nodes of 1 GiB, one run each ([raw](../bench/results/write-path-again.txt)) | Busiest ÷ mean | End call: median, slowest, s | The storm, s |
|---|--:|---|--:|
| Before | 1.28 | 0.81, 2.6 | 10.8 |
| The new choice of set; the *oldest* stripe in flight sets the window | 1.21 | 0.48, 2.5 | 8.1 |
| … and it aims at 0.5 s | 1.09 | 0.41, 2.0 | 8.5 |
| … at 0.4 s, and down to two stripes instead of three | 1.08 | 0.24, 1.1 | 7.7 |

The slowest call is three to five times the median whatever the rule, so the aim had to come down. It cost nothing here, since the rest was only a queue, and it helped the balance too. On eight machines, sweeps
were no slower with 0.2 s than with 1 s. We took 0.3 s. The window is now counted in bytes, so that many writes of 100 KB are not held to two at a time.
