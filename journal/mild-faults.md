# Naming a node that is only a little slow

**Problem.** A link that lost 3% of its packets, or a process that was stopped for 40 ms in every 50, doubled a barrier job's sweeps and passed its [trials](slow-nodes.md). A disk under 100 ms a call was never named.

| Option | Verdict |
|---|---|
| Lower the trial's limits | Four echoes fit in one 10 ms turn of the stuttering process, and seldom meet a retransmission timeout. There is no signal to lower them to. |
| Time many small pings at random moments | It would show the stutter. But pings also wait in the queue that gathers at a holder which is a tenth slower. Not built. |
| Name a disk from 8 ms on | A job on a few nodes makes their disks slower than the idle median. |
| **Take the cause where it arises, and the harm from the peers** | Chosen. Neither alone names a node. |

A peer *lags* if it is waited for 30% of the time, and twice as much as the median. The holders of a stripe bear the same load, so that compares like with like. The causes:

- **Disk.** The node's own figure, as before: the quickest of its last eight calls. From 8 ms it counts if it is eight times the median for a second. Eight calls that are under way together can all meet one hiccup, hence the second.
- **Processor.** The median lateness of the node's last 15 timers. Busy data threads are late too, so it is the lesser of theirs and the Raft thread's.
- **Link.** The kernel's count of retransmissions (`TCP_INFO`), less those that the receiver says it got twice.

**What failed.** At first any retransmission to a lagging peer began a trial, and six losses failed it if the other peer had eight times fewer. In a repair that filled every link, a sound node's share of the reads then fell to almost nothing for seconds:
a full queue drops many packets at once. Now eight losses in real traffic begin a trial, the comparison is with all other peers together, and five separate rounds must lose packets. No peer was found slow in any of the repairs that followed.

A store used to probe its disk while that took 100 ms a call. Lowering that limit too would have had a disk of 125 MB/s write 1 MiB twice a second for ever. It probes below 100 ms only while the pool avoids it.

**Background work.** A node that answers slowly gets no tasks. Rebalancing, homing and widening put nothing on a slow node, and questions to the directory pass a slow voter over. Repair and spreading still use one as a last resort, since protection comes first.

[Results](results-before-0.4.md#slow-nodes) has the figures. Before, 3% of packets cost 2.4 times, and the stutter 2.1 times.
In four campaigns on sixteen healthy nodes nobody was named, and trials added at most 0.7% to the bytes sent.

**What is missed.** A disk that took 10 ms more for each call cost 1.27 times and was not named. Four pools shared the machine's one disk in that run, so it was probably not eight times the median.
