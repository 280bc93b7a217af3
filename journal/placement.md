# Where shards go

**Problem.** Three aims pull apart. A storm should load every node alike. Three simultaneous losses
should seldom destroy data. Repair should draw on many nodes. And no writer may ask anybody where to
put an extent.

## Random sets or copysets

With Reed–Solomon 6+2, any three of an extent's eight holders are fatal: 56 triples for each extent.
60 TB is a million extents, and 512 nodes have 22 million triples. Placed at random, three losses would
destroy data 92% of the time (on paper). So sets must be few.

Every node lays the members round four rings, from their numbers alone, and cuts each ring into
*copysets* as wide as the layout. A writer is in four sets, with 28 others.

**Simulated**, by running the production placement on a made-up membership:
`cargo test --release -p saltpan-engine --lib study -- --nocapture`
([`placement-study.txt`](../bench/results/placement-study.txt)).

| | 512 nodes | 1,024 |
|---|---|---|
| Busiest node ÷ mean, 1,000 writers | 1.02 | 1.02 |
| Three losses at random destroy data, 6+2 alone | 0.064% | 0.016% |
| The same, if extents of every width from 3 to 8 exist | 0.096% | 0.024% |
| 6+2 alone, after one node was repaired | 0.066% | 0.016% |
| A lost node's repair reads from, and writes to | 28 and 16 nodes | the same |

The first design reckoned 0.015% for three copies. Coding pays four times that for 44% of the flash.

Two things make the real chance worse. A node that joins or is drained shifts the sets behind it, and
data that is already placed stays in the old ones, so each such change can add as many fatal triples
again. And holders that stand in for a slow or dead one make sets of their own. Neither was measured.

Repair does not get faster as the pool grows past 29 nodes. That is the price of few sets: see
[capacity](../docs/capacity.md).

## Which of its four sets a writer takes

First, the less loaded of two drawn at random. But what a writer knows of a load is as old as that
holder's last acknowledgement, and at the start of a storm it knows nothing. Since 92fccba it takes its
rings in turn, and departs from that only for a set with less than half the backlog. A set with a node
that is 10% fuller than a stranger's gives way to the stranger's, or a lone writer would fill its 28
neighbours. The rings are laid out once for each membership, not for each extent (1e3e900).

## The mistake: the study had no racks

The study said 1.02. The first storm on 512 real nodes said **1.32 to 1.41**, against an aim of 1.25.
On 128 machines it had been 1.12 to 1.16.

The difference was that the 512 shared machines, so each failure domain had two or three nodes. Rings
were in the order of a hash. A set that drew two nodes of one domain skipped one, and borrowed the
first node of the next set, which then carried five sets where others carried four. Every study and
every smaller run had given each node its own domain. A real pool has racks, and there it was far worse:

| 512 nodes, simulated | 234 domains | 32 | 16 | 13 | 8 |
|---|---|---|---|---|---|
| Ring in hash order | 1.28 | 1.54 | 1.74 | 1.98 | 3.47 |
| One node of each domain in turn | 1.02 | 1.02 | 1.02 | 1.26 | 1.02 |
| **The same, the largest domains first** (d60eb4f) | 1.02 | 1.02 | 1.02 | 1.02 | 1.02 |
| Fatal triples in hash order; now 0.064% for all | 0.065% | 0.082% | 0.099% | 0.108% | 0.129% |

With 13 domains the last round is short, and met a domain again unless the large ones came first.
The same storm on the same 512 nodes then **measured 1.20**. What is left probably comes from writers
that turn away from slow machines.

A ring whose length is no multiple of the width still wraps round, and its first nodes carry part of
another set. So does a ring on which a node is down: that storm gave 1.31 on 128 machines.
