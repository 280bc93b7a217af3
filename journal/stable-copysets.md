# Keeping copysets stable

**The problem.** Three losses destroy data if they fall in one set of holders, so every set that has any data counts. One drain replaced about 40% of the copysets, and old data stayed in the old ones.
In a model of 512 nodes, the share of fatal triples grew from 0.064% to 0.76% after 200 changes. There were four causes.

| Cause | Fix |
|---|---|
| A drained node gave up its seats, which shifted all behind it. | It keeps them, as a node that is down does. |
| A new node shifted them too. | It takes the seat of one node on each ring, which moves to the ring's end. |
| Repair took a ring in turn, whichever the set had come from. One loss made 16 new sets, none of them the writers'. | It finds the set's own copyset, and takes the stand-in that writers take: 4 new sets. |
| Rebalancing filled an empty node with any shards of the fullest nodes. | First, each shard on a stand-in goes to the member whose seat it is (`scheduler/homing.rs`). |

**Where a new node sits.**

| Option | Verdict |
|---|---|
| At the end of each ring | A new rack would sit side by side. Each of its copysets would borrow the same seven nodes from the ring's start. |
| Every node by displacement, in the order of their numbers, with nothing stored | Numbers usually follow racks, so the first seven racks have no valid layout to build on. Not tried. |
| Store the rings in the membership | 4 KB for every node at every change, at 512 nodes. |
| Lay the first members as before, and store only the list of latecomers | Chosen. Old pools keep their rings, unless they have drained nodes. |

A node counts as a latecomer only if the pool has data, 24 nodes and eight domains. Once latecomers are half the pool, the rings are laid afresh: in a pool that has doubled, most sets are new anyway.
A change of a node's domain also lays them afresh. In both cases old data stays in its old sets until it is rewritten.

**Results**, simulated with the production placement: `cargo test --release -p saltpan-engine --lib study -- --nocapture`. After each change, old sets are repaired and homed, and every node writes to each of its copysets. Up to five nodes are away at once.

| 512 nodes, 200 changes | Fatal triples | Sets | Most sets on a node |
|---|---|--:|--:|
| Drains, losses and returns, in 16 racks or 512 domains | 0.064% → 0.064% | 256 | 5 |
| The same in 16 racks, with a new rack of 40 joining one node at a time | 0.064% → 0.056% | 278 | 6 |

With engines, a drained node of 32 gets back exactly the shards that it had, and a 33rd node leaves the number of sets as it was.

**What it costs.** A lost node's shards go to 4 nodes and not 16, so each gains a quarter. One that is 80% full gives way to the next. Repair still reads from 28, and a stand-in takes in about as much as each source sends.
Pools of under 24 nodes, or with over a quarter drained, behave as before: there an even load matters more.
Sets that writers make to avoid a slow or full node are homed only when some node next comes into service empty.
