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

The check is started by the daemon, and the simulation runs it only in its own test. At first the engine started it. Its dials then drew from the simulation's random numbers, and
`a_node_that_loses_packets_is_named_and_avoided_until_it_recovers` failed with sweeps of 1.24 times the usual, against a limit of 1.2. Ten seeds gave 1.02 to 1.18 without the check and 1.04 to 1.21 with it, and a mean of 1.12 both times.
So the check costs nothing there, and that test's limit lies within its own spread.
