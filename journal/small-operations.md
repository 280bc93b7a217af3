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

## What stops the aims

All three are missed ([results](results-before-0.4.md#small-operations)). On that machine one call between two bare processes takes 55 to 60 µs.

| From C, ms, one run | A read | An assignment |
|---|---|---|
| On the disk | 0.51 | 2.9 |
| … its floor | 0.23 | 1.06 |
| With the pool in memory (`SALTPAN_TEST_DIR=/dev/shm`) | 0.45 | 1.85 |
| … and `--set data_threads=1` | 0.38 | 1.79 |
| … its floor | 0.17 to 0.29 | 0.36 |

A commit's floor is above its aim, with eight syncs on one disk. But half of a commit's time is neither disk nor floor. On a busy machine, the nodes' threads were scheduled about 75 times for an assignment,
and 19 for a read, preemptions included. Their profile was flat: a third in the kernel, and no function of ours above 1%. So is the leader's under load. Closing that gap needs threads that
do a whole call without handing it on, and not a faster function.

Lookups beside 6,500 commits a second were not measured: beside 112 readers, 16 writers made only 2,100. Nor was DIR31 tried again.
