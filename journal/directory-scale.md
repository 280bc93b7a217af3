# One directory for 60 TB and 512 nodes

**Problem.** One Raft group must hold 900,000 extents, and carry 500,000 lookups and 20,000 small
commits a second. Raw figures: [`scale-directory.txt`](../bench/results/scale-directory.txt) and
[`scale-control.txt`](../bench/results/scale-control.txt). All are measured, one run each.

## Memory

A voter once ran out of memory at about 400,000 pieces. Nothing bounded the map, B-trees that are filled
in order stay half empty, and each extent was filed under each of its holders. Since db135b6, items lie
in short vectors of just their size; an extent is filed once, under its copyset; and an image is encoded
on another thread, from a copy that shares those vectors.

| 900,000 extents of 8+2, on one thread | Before | After |
|---|---|---|
| Bytes for an entry with its extent | 1,106 | 807 |
| The pause for an image | 2.1 s | 32 ms |

The directory also reckons its size from counts, so that all voters agree, and refuses a commit that would
take it past a quarter of the smallest node's memory. On real nodes 900,000 entries of three copies took
570 to 630 bytes each, and voters peaked at 1 GiB. The bound was then met by accident, twice: 512 nodes of
256 MiB refused commits at about 350 GB, and no node died.

That count left out the catalog, as a reading of the code before the release showed. Attributes may take
1 MiB, and each snapshot copies them, so a few hundred calls by any user could fill every voter, and again
at each restart. Arrays and snapshots now count too. Their prices are from the resident memory of 50,000
arrays with a frozen copy and an image: 2,586 bytes an array, and 608 for each snapshot of it. A small
catalog may always grow, or a `create` just after the `delete` that makes room would be refused.

## Rates

`saltpan bench directory --entries 900000`: Zipf traffic from real clients, with commits going on, and
every begin checked against the commits that had returned on any machine. Each entry stands for 64 MiB but
holds 16 bytes. Fifteen lookups in sixteen read a hole, which needs the map and no flash.

| | 8 machines of eight cores, 768 clients | 512 nodes on 234 machines, 1,536 clients |
|---|---|---|
| Lookups in open transactions, a second | **1,070,000** | **3,700** (never warm) |
| Their share that reached a voter | under 0.05%; 0.3% in the first 10 s | 67% |
| The leader's cores, and its directory thread's | 3.4, 0.08 | 1.4, 0.95 |
| Begins, each with a read, a second | 38,000 | 16,600 |
| Questions to the leader for each | 0.026 | 1.0 |
| The leader's cores | 2.2, 0.48 | 1.4, 0.57 |
| Commits that add an entry, a second | 18,700 | 17,600 |
| Commits that replace one, a second | **12,700** | **13,100** |
| Their median and slowest 1% | 59, 93 ms | 120, 190 ms |
| The leader's cores | 2.8, 0.67 | 1.4, 0.82 |

The leader's cores include its own clients' work. Begins are batched by node, so with two readers on a
node there is nothing to batch.

With the leader and another voter killed at this size, the slowest commit took 0.6 s on 8 machines and
0.7 s on 512 nodes. Five voters were back after 10.7 s, and 9.8 to 10.3 s; 6.5 s of the first was catching up.

## Cold readers starved the commits

At 512 nodes every node wanted the whole map: 880 pages each, of which the voters give about 2,500 a
second in all. That is three minutes (extrapolated), and the run allowed 40 s. Worse, **commits took 5 to
7 s meanwhile**. A voter took up to 512 calls in a turn, pages among them, and a commit needs several turns.
Eight nodes cannot show this, as each asks for one page at a time.

Pages now have a queue of their own, and four are answered in a turn (2552e6d):

| 512 nodes fetching the map | One queue | Two |
|---|---|---|
| A commit: median, slowest | 5.2 s, 6.9 s | 98 ms, 430 ms |
| Lookups a second | 5,000 | 3,700 |

The slow start remains. A job whose ranks each read their own slab needs two pages a node, not 880. For
one that reads at random everywhere, pages should pass from node to node, as [hot blocks](hot-reads.md)
do; a page at a version never changes. That is not built.

Two more edges. A node keeps one piece for each 16 KiB of its memory, and drops an array's pages when they
pass that. So nodes of 4 GiB made 3,300 lookups a second where nodes of 24 GiB made a million: random
reads of 60 TB need 14 GiB a node. And a new version starts an empty cache. The deltas of the first
design were not built.

## 20,000 commits a second: missed

Doubling the clients doubled the latency, so something was full. On a smaller map, 14,800 a second:

| Guess | Try | Result |
|---|---|---|
| The disks | All on tmpfs | 15,000. Wrong. |
| The leader sends a packet for each reply | Yield before a flush ([patch](../bench/results/scale-directory-yield.patch)) | 40% fewer packets, 13,700. Wrong, and not kept. |
| The directory's thread | Its scheduler figures | 61% running and 17% waiting for a core. |
| | A higher priority, and a larger cache in `malloc` | 16,900, and 23,700 adding. Not kept: one needs privilege, and the other holds memory that no budget counts. |
| One round trip of three | Answering a lock with its begin ([small-commits](small-commits.md)) | 11,500 to 12,700 on the large map, among other changes. |

That thread spends 50 to 60 µs on a commit, which is two log entries. Its profile is flat: 28% in waking and
being woken, 15% in the allocator, no function of ours over 2.5%. Next would be one entry for a small
transaction, and then a group for each array. The target's barrier is 1,000 commits, so neither is urgent.

## What the pool says to itself

`saltpan bench control --rounds 100`:

| Nodes | 8 | 32 | 128 | 512 |
|---|---|---|---|---|
| Messages for each transaction | 19.1 | 11.3 | 7.4 | 6.5 |
| An idle node's messages a second | 5.6 | 5.6 | 6.5 | 6.6 |
| Its connections, at most | 3 | 3 | 3 | 3 |
| The idle leader's messages a second, and cores | 86, 0.02 | 170, 0.02 | 465, 0.04 | 1,794, 0.09 |

The first row falls because more commits share a Raft message. A heartbeat's answer once carried the whole
membership after any change, which is 512 × 512 members for one join. Since c1c2c70 it carries those that
changed. That was not measured before and after.

## 0.2: a new version keeps the pages that did not change

In 0.1 every commit to an array emptied each node's cache of its map. Now a map of more than one page remembers the spans of its last 1,024
changes. A begin says which version the node has cached, and is told the spans that changed since. The node starts the new version with every
page that they do not touch. In `test_a_new_version_costs_a_reader_only_the_pages_of_the_map_that_changed`, reading a map of ten pages again
after a commit fetches one page for each place written, instead of all ten.

The changes are given only if the map itself changed at the version that the node names. Comparing numbers would not do: a directory that was
rebuilt has lost some versions, and a node may have cached one of them.

Two ways to go further were not built. Cutting only the changed bytes out of a page would help when commits land everywhere at once, which today
drops every page; but the pages would then multiply, and each version copies their list. And pages still come only from the voters, so a cold
start of 512 nodes is as slow as before.
