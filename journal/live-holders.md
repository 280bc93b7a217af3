# Which holders may a commit count?

Ends [RKD1](bug-RKD1-dead-holder-counted.md) and [RKD3](bug-RKD3-batch-confirmed-unprotected.md).

No protocol can know that a holder lives when an end call returns. It can know that the holder lived after the call began, and that is the rule. A death during the call is one of the two later losses.

## What counts as an answer

| Option | Verdict |
|---|---|
| A heartbeat that the leader has heard since | Up to 0.4 s for every commit, and 1 s in a large pool. |
| An echo | A process that has just restarted on an empty disk answers it, while the directory still lists its last incarnation. |
| **An acknowledgement of a shard, to a call that was sent after the end call began** | Chosen. It needs a lease, so any restart is in the log by then. Puts give it for nothing. |

The node keeps one record for each peer, and has one call under way to each, so 128 ranks make one or two calls to a holder and not 128. Moments are a counter: in the simulation a put and a kill can share an instant.

At first, ranks that ended together always made two. A call stood only for the ranks that were waiting when it was sent, although it was sent after all their end calls had begun. So the first rank went on a round trip before the rest, which can part it from their joint commit.
A rank now looks at the record again when it has its turn. `packs::ranks_that_end_together_*` showed this by its count of command groups, and now counts the calls as well.

## A holder that does not answer

| Option | Verdict |
|---|---|
| Wait until it answers or its lease ends | Leaves 5 s of the 10 for rebuilding, and never ends if only the link is cut. |
| Give it up after 0.4 s | A busy holder would cost a long write a rebuild that may not fit in the 10 s. |
| **Start rebuilding after 0.4 s beyond the others' time, and stop if it answers** | Chosen. Each extent looks again when it has its turn, so nothing is cancelled halfway. |

## Batches and datasets

Their bytes are listed in the directory, and other nodes wrote them.

| Option | Verdict |
|---|---|
| Call every node of the pool | Needs no new question, but a batch of 4 KiB would call 512 nodes. |
| Put the nodes that answered in the `Publish` command | A new outcome in the state machine, and a pass over the staged map on every voter. |
| **Ask for the holders in pages, and call them** | Chosen. Nothing is logged. |

The opener does not rebuild: repair already spreads that over the nodes, and only had to stop waiting. But repair acts only on a lost lease, so with one cut link no step of a job could ever have been saved.
A holder that the opener cannot reach is therefore also called through three other nodes. The calls outlive a round of asking, or a holder with a round trip of a second would never be heard.

Bytes that a clone shares are left out. They were saved before, and a restore must not wait for a node that is rebooting.
