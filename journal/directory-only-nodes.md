# What does a pool of 2,500 nodes need from its voters?

## Heartbeats

A node rested for at least 400 µs for each member, so that the leader heard 2,500 beats a second at most. The leader probed any node that had been
silent for 750 ms. From 1,875 members on, every sound node was overdue before each beat, and at 10,000 its lease would have ended.

| Option | |
|---|---|
| Beat every 400 ms at any size | 6,250 beats a second at 2,500 nodes, on the thread that commits. |
| Let the interval, the mark and the lease all grow | A lease over 4 s, with an election on top, no longer frees locks within 10 s. |
| **The interval grows to 1 s, and the mark lies 350 ms behind it** | Up to 1,000 nodes nothing changes. At 2,500 a dead node is probed 600 ms later than before. Beyond, the leader hears more beats. |

Both ends now take the interval from one function in `proto`. The directory's test runs a leader with 1,900 members.

## Voters that do nothing else

| Option | |
|---|---|
| A drained node that may vote | Placement already leaves such a node out. But so do the recovery poll and the watermarks, and they must count every voter. |
| A new `NodeState` | It is lost when the node goes down, just when the counts of missing storage nodes need it. |
| **A member that offers no flash** | `Join` already records the flash on offer, and no real node offered under 8 MiB. Nothing stored changes. To consensus it is a member like any other. |

Everything that counts or chooses holders asks `Member::is_storage_node` or `takes_shards`. So two storage nodes beside five voters keep two copies, and are not under-protected.

The directory's room was the least of all members, since any might have to vote. With five directory-only members, only they are electable, and the room is the least of theirs.
One that is down still counts, or its loss would shrink the room and move its vote to a node that cannot hold the directory. The price is four voters until it returns, unless there is a sixth.

The leader used to be always among the wanted voters. Now five others can take every place, so it hands over, and is then replaced like any voter.

## What broke at this size

Simulation seeds from 10,000,000 on have directory-only nodes. Running one with `--nodes 2500`, and `bench/many_nodes.py` with 1,200 processes, showed work that grew with the square of the pool.

| Found by | What | Now |
|---|---|---|
| Simulation | Each node rewrote its whole view, 130 KB, twice a second, to save one commit's position. | One page, until the membership changes. |
| Both | A node that came or went made every other fetch, clone or walk all members, and the leader too. | They ask for the changes, and apply those. |
| Simulation | While there was no leader, each node listed all addresses in every round of its search. | It turns to non-voters less often. |
| Processes | The nodes' reports for `status` could pass the 16 MiB of one answer. | They are shortened to fit. |

Before these fixes 1,200 processes never settled: the voters were starved of cores, and the lead kept changing. A node of 64 MiB that gathered their `status` ran out of memory.
After them, 1,000 and 1,200 processes still failed to start on a machine at a load of 200 and more. In one such run, with 1,200, the voters' threads were runnable but got a tenth to a fifth of a core. 800 ran there, and 1,400 on an idle machine.
An idle node takes 0.012 cores, so 2,500 would fill 30.
