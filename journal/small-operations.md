# What must a read's begin and a small commit wait for?

The aims were 0.25 ms for a read's begin and end, 0.7 ms for a 4 KiB commit, and 10 µs of the leader for each commit. No clock may be trusted.

| In a row | Before | Now | The least |
|---|---|---|---|
| A read: calls to the node; round trips between nodes | 1; 2 | 1; 1 | 1; 1 |
| `a[i] = x`: calls to the node | 3 | 2 | 1 |
| … round trips; syncs | 3; 2 | 3; 2 | 3; 2 |
| A small write from C: log entries | 2 | 1, with `saltpan_assign` | 1 |
| Hand-offs between the node's data and control threads, for each call to the leader | 2 | 0 | 0 |

No timer is waited for on either path. A read's end is a notice that nobody waits for.

## A begin in one round trip

| Option | |
|---|---|
| A leader's lease | It trusts clocks. |
| Ask a quorum for their last index, and read at a voter that has applied it | An entry that is not yet committed makes the read wait for a sync. |
| **Ask the leader, and at the same time two followers for their term** | The same quorum as Raft's read index, gathered by the asker. |

A commit that returned before the begin was either made in the leader's term or earlier, and so is in its answer, or under a later leader. That leader's voters include one of the three, who would have named the later term.
The leader checks that the *attesters* make a quorum of its own voter set, and otherwise runs its own round. If one is late, the node drops the answer, asks in the old way, and draws others 100 ms later.
So it ends up with near ones. Batches of over four begins keep the old way, in which one round serves all nodes.

## A commit's two syncs

The copies are synced before the entry that names them is logged. Doing both at once would save a sync's time, but a committed entry could then name bytes that no disk has.
Readers and recovery would have to ask the holders whether each last commit counts. That was not built.
