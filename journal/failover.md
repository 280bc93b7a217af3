# Why a failover grew with the pool

**Problem.** With the leader and another voter killed under a [storm](storm.md), the slowest end call took 0.8 s on 128 nodes and 3.5 s
on 512. The simulation did not show it, since work takes no time there. So we counted the work.

Every node looks for the new leader by itself. Every 50 ms it polled all five voters, and three other nodes drawn at random; every 250 ms it
also asked each voter to try the dead leader for it. In a simulated failover of 0.55 s, the living nodes served **68 polls for each node
of the pool**. At 512 nodes that is 60,000 a second. Half go to three voters, on the thread that must also hold the election. The other
half each need a new connection and its handshake, on machines that the storm already keeps busy. And the slower the election, the longer
it all goes on.

| Now | Why |
|---|---|
| A voter holds a poll for 300 ms, or until it knows of a new leader | Fewer polls, and the news arrives at once instead of at the next round. |
| Other nodes are asked only when no voter answers, or one for each second without a leader | They help only if all the voters that a node knows have been replaced. |
| A relay is tried only through a voter that says it still hears the leader | |
| The pause before asking a dead node again grows with the pool | Its machine is asked at most 2,000 times a second. |

The same failover now takes **18 polls for each node**, and no connection but to voters
(`a_failover_costs_each_node_of_a_large_pool_few_polls`). Having the new leader call every node was the other way. It would be the least
work, but a node that missed the call would still need to poll.

## Stalls over 3 s, from the simulation

The seeds with the longest stalls, among 600, had three causes. The slowest 1% of seeds went from 3.6 s to 3.0 s.

| Cause | Cure | Seed: before, after |
|---|---|---|
| A leader with a lossy link gave way, but Raft's hand-over queued behind all else on that link, and never came in time. Its delayed heartbeats then put the election off. | It also tells its successor to stand on three other connections. | 387: 4.1, 2.4 s |
| A deaf leader stepped down after 1.5 s, and only then did its followers start their timeouts. | It names a successor as it steps down. | 422: 4.3, 1.6 s |
| A begin had got its locks when its node lost its lease. It asked for 8 s for a version that had been collected. | It starts over. | 518: 5.5, 1.0 s |

A dead leader also kept its turn in the order of candidates, which cost 100 ms. One seed in a hundred still passes 3 s; the worst of 400 is seed 541, with 4.3 s.

## On 512 real nodes: our guess was at most a part of it

The slowest end call of a storm, in seconds ([raw](../bench/results/scale-512.txt)):

| Nodes of | No loss | The leader and another voter killed |
|---|---|---|
| 256 MiB | 1.4, 1.0, 1.8, 2.1 | 2.3, 1.6, 1.4 |
| 1 GiB | 4.8 | 5.8 |

**The two old figures were not of the same thing.** The 0.8 s was on nodes of 256 MiB, and the 3.5 s on nodes of 1 GiB.
An end call waits for its node's buffers to empty, and those grow with its memory. At 43 MB/s a node, that is most of the time, with or without a failover. Nobody had run
the control. The polls were real, but we did not run the old search on these machines, so we cannot say what they cost in seconds.

The aim of 2 s is met in two runs of three on small nodes, and missed on larger ones, where the build already limited its stripes in flight to a second of the measured rate. What
else an end call waits for there has not been traced.
