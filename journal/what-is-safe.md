# One place says what is safe

**The problem.** The scheduler, the metrics, `status`, `drain` and `up` each worked out whether a drain was done and whether the votes were in order. They disagreed in seven bugs.
The scheduler also took a node's silence for consent to end its drain.

**The choice.** The leader adds a `Safety` to each status: who votes and who should, what each drain waits for, and what lacks a third parity.
The function that ends a drain is the one that says why it has not ended, and the function that picks voters is the one that names them. The others only put that into words.
It is part of the status, and not a query of its own, so that it is of the same version as the totals.

## A silent node's programs

| Option | Verdict |
|---|---|
| Never end its drain without `--force` | An operator would learn to force every retirement. |
| Always wait while the pool keeps its versions | Every dead machine would take five minutes to retire, even an idle one. |
| Log whether each node has programs | Exact under any leader, but it adds log entries to the first and last transaction of every node. |
| **Go by its last heartbeat, and else by the lapse on record** | Chosen. It needs no new stored state. |

A leader that never heard the node waits if it fell silent during its drain, or if that leader ended its lease.
No leader waits for a process that is known to have ended before it heard of the drain, since that node is switched off already.

One case is left open, as OPS13: the lease ended under an earlier leader, and the drain was asked for after that. The node is then retired at once.
The lapse on record says neither whether it had programs nor whether its process ended, so waiting would hold up every retirement in the five minutes after an election.
Logging both with the lapse would close it.

## Votes

`status` compares the voters with those that the leader would choose if no node were banned for silence. With the bans, a rack that had just returned could be passed over
for 30 s, and the votes would look settled while three were in another rack.
