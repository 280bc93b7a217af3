# False alarms of a loaded pool (KN25), and cut links (APP7)

**Problem.** On [495 loaded machines](where-the-time-goes.md) with no fault, `status` once called 380 nodes silent and named 28 as slow, and 102 leases ended. Yet it said `healthy` of a node that was cut off from some peers.
None of the changes below has run on such a cluster.

| Alarm | Cause | Now |
|---|---|---|
| Silent | One node dials all others, and gives them 1 s together. | It then asks the leader who is overdue. The others get 3 s, and are called `late` after that, which is still a problem in `status`. |
| Slow | Among starved nodes, those with the most to do lag: the voters. | A node reports how long its threads wait on the run queue. One that waits a quarter of the time is not named while most others do. |
| Leases | Not known. A starved leader's probes fail as if the nodes were frozen, and that is the guess. | If over an eighth of the nodes, and over eight, are overdue, no probe ends a lease early. Beyond half, a lease lasts 8 s. |

**Silent.** The call for a report also counted as a wait for that peer. So `status` itself put late peers on trial, and gave its call up if they failed. It is now a probe.

**Slow.** Late timers do not tell the cases apart: a process that is stopped by fits has them too. The run queue does, since such a process, or one behind a slow link, is not waiting for a core.
With twelve nodes, their writers and 20 busy loops on one core, the least, median and most waits were 17 to 30%, 36 to 57% and 65 to 100%, and the leader's was the most. Without writers the median was 12%.
My first limits, 60% for the node and 40% for the median, would have left most voters out. The old build named nobody in the one run of 45 s that I made either, so that run shows no gain.
Time that a hypervisor steals is not on the run queue, so a machine that really gets less is still named.

**Cut links.** The leader hears both ends, so only they can know. Each node dials one peer a second, in turn, and keeps calling those that failed it, in a dial or in real traffic. After 5 s, which outlasts a lease,
it reports them, and `status` names the node with the most. A dial leaves no connection, so 2,500 nodes do not end up with one between every pair.

The daemon starts the check, and so do the engine's test pools and the simulation. Its dials draw from the simulation's random numbers. When it was first added,
`a_node_that_loses_packets_is_named_and_avoided_until_it_recovers` failed with sweeps of 1.24 times the usual, against a limit of 1.2. Ten seeds gave 1.02 to 1.18 without the check and 1.04 to 1.21 with it, and a mean of 1.12 both times.
The check was then taken out of the simulation, which was wrong: the fault tests no longer ran what real nodes run. It is back, and the test passes on its seed only because other changes have shifted the trace.

## A slow node costs more than a dead one (KN48, open)

These are the sweeps of `costs_no_more_than_a_dead_node` over their usual time, in simulated time, with the check running. The node is one of five voters among eight nodes.

| The node | Seeds | Mean | Most |
|---|--:|--:|--:|
| Is sound | 9 | 0.98 | 1.03 |
| Is dead | 10 | 1.02 | 1.07 |
| Loses packets | 30 | 1.09 | 1.19 |
| Stutters | 30 | 1.10 | **1.21**, on seed 17 |
| Stutters, and was the leader | 10 | 1.07 | 1.14 |

So it is not only the spread of a mean of twelve sweeps. A node that is named and avoided adds about 3 ms more to a sweep of 39 ms than a dead one, and the spread then takes a few seeds over the limit.
No measured sweep of the first ten seeds took over 62 ms, so none waited out a stutter of 190 ms. The cause was not found. The limits and seeds of the tests stand, and any change that shifts their traces may fail one.
