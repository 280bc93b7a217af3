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
