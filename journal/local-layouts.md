# Keeping a writer's bytes on its own node

**The problem.** In 0.1 a rank's slab was striped over eight nodes, so each sweep sent it away and fetched seven eighths of
it back. On eight machines whose flash is ten times as fast as their network, a node sent 1.8 bytes for each that it stored, and
the analyses took five times as long as with three copies. We built both cures, and ran them against stripes and copies.

## The two layouts

**Local copy** (`72f7f30`). A stripe of 6+2 in which the writer keeps a whole copy in place of the second parity. We code 6+2
and drop one parity, although 6+1 is cheaper, because the library's first parity differs between the two codes, and a shard's name must
stand for the same bytes for ever. Giving up the copy is then only adding the parity that was dropped.

**Parity groups** (`e157727`). Up to six writers' extents, each whole on its own node, and two parities.

Both have one rule of health. The *home* shard is enough by itself, and so are any six of the other seven. So the directory counts
spares in one function, and the reader has one order: a shard that has the bytes as they are, else decoding.

## How a group is made: what we rejected

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who meets whom? | Each writer streams to an open group on a parity node, which adds members as they come | The parity node holds two accumulators while it waits for strangers. Eight nodes need eight open groups, and a writer one extent in each. `reed-solomon-simd` cannot add one member at a time. | A matchmaker in each copyset waits, holding nothing but descriptors. Then the parity node reads all members strip by strip. |
| Too few partners? | Narrow groups, down to three copies | A group of two sends 1.5 and stores 2. | At least two thirds of the full width; otherwise the writer goes alone. |
| Whose are the shards? | Each writer's own, with the group listed by the first commit | A partner that aborts first makes its shard garbage, and one that commits and is overwritten frees a group that an open transaction needs. | One *seal* record lists the group, and holds each member for its transaction. It costs a log entry for each group. |
| Is the group or the member the extent? | The group, with members as ranges of it | Simple until two of eight nodes are gone: six nodes cannot hold 6+2, and a group is too large to cut anew in memory. | Each member is an extent that lists all eight shards. |
| Repair? | Rebuilding the one lost shard | A second mechanism, and still no answer on six nodes. | Every member leaves as a stripe, by the repair that we had. So do drains and compaction. |

These were decided on paper, and not built. The last has a price: repair moves about 2.5 times what it does for stripes (by
arithmetic, not measured), and the data is no longer local afterwards.

A group has one user's extents only, so nobody's flash is kept by another's data. Members are filled to a stored size, so parity is
hardly padded: 1.34 to 1.36 bytes of flash for each, with compression too.

## Measured

Eight machines of eight cores; nodes of 1 GiB with four ranks each; a field of 16 GiB. One run each, in seconds. The raw reports
are in [layouts-eight-machines.txt](../bench/results/layouts-eight-machines.txt). The same build varies by a tenth or more here.

| | 0.1 | Stripes | Copies | Local copy | Groups |
|---|--:|--:|--:|--:|--:|
| Sent for each stored byte, compression off | 1.80 | 1.77 | 2.04 | 1.17 | 1.18 |
| Flash written for each | 1.34 | 1.34 | 3.01 | 2.17 | 1.34 |
| Six sweeps, compression off | 75 | 73 | 173 | 61 | **52** |
| … then the analyses | 34 | 43 | 6.3 | **5.5** | 6.0 |
| Six sweeps, compressed | 39 | | | 30 | **28** |
| … then the analyses | 16 | | | **4.3** | **4.3** |
| Five nodes write 4 GiB, four sweeps, off | | **18** | 32 | **18** | 19 |
| … then all eight analyse | | 5.3 | 6.1 | **5.1** | 10.6 |
| One node writes 2 GiB, two sweeps, off | | 11.7 | 31 | **9.9** | makes no group |
| Analyses that run three nodes along from their data, off | | **21** | 47 | 24 | 49 |

On one machine, eight stand-ins share one disk. Five sweeps, three runs, the whole campaign
([raw](../bench/results/layouts-one-machine.txt)):

| | 0.1 | Stripes | Local copy | Groups |
|---|---|---|---|---|
| Compressed | 13.1, 11.3, 11.4 | 11.2, 12.2, 12.3 | 26.6, 17.7, 18.2 | 11.3, 11.8, 12.2 |
| Compression off | 31.2, 26.4, 30.4 | 41.0, 31.6, 29.8 | 58.6, 61.9, 53.4 | 35.2, 32.6, 27.9 |

There the time follows the bytes written to that disk, and no layout that survives two losses writes fewer than 0.1 did.

## The choice

No layout lost everywhere, so all stay. `auto` makes **groups** when it can: on separate machines they were the fastest for a job that
writes on all nodes, and they take the same flash as stripes. A writer with no partners gets a **local copy** if its transaction also reads, and **stripes** if it only
loads data. That case will be common. A job on 64 of 512 nodes has about one node in each copyset, and so makes no groups. Local copies
are made only below 60% of a node's flash, and turned into parity above 70%, so they never cost capacity.

**Groups lose for a reader on another node**, by two times or more. It gets each slab from one peer, and one pair of these machines
carries 100 to 225 MB/s, where a machine takes 430 MB/s from all the others. `layout = "local"` is for sites where that is the usual case;
`saltpan locate` is for the others.

With that choice (`cd032ee`), in turn with 0.1 on the eight machines, three times:

| | 0.1 | Now | Asked |
|---|---|---|---|
| Six sweeps, compression off, s | 91, 90, 90 | 58, 57, 58 | |
| … then the analyses | 41, 39, 39 | 6.8, 7.3, 6.2 | Copies took 6.3, in one run |
| Six sweeps, compressed, s | 42, 41, 33 | 31, 32, 28 | |
| … then the analyses | 17, 16, 15 | 4.7, 4.8, 4.1 | |
| Sent for each stored byte, off | 1.76 | 1.17 to 1.18 | 1.25 |
| A sweep ÷ the time to send 7/6 of its stored bytes at 0.41 GB/s, off; compressed | 2.5; 1.7 to 2.2 | 1.6; 1.5 to 1.7 | 1.3: **missed** |
| The nodes' processor seconds for each GiB, off; compressed | 5.2; 4.2 | 4.6; 3.2 | Half: **missed** |
| The median barrier wait, s, off; compressed | 0.22; 0.09 | 0.39; 0.29 | **Worse**, though at most 0.09 of a sweep |

The machines were more than half idle in a sweep, so what is left is waiting. A group needs six writers at once, which makes all keep the
pace of the slowest, and in one test of plain TCP the machines sent from 0.26 to 0.56 GB/s. We have not shown that this is the cause.

**On one machine the later build (`7ac3d2f`) is slower than 0.1.** Eight sweeps, in turn, on 32 cores
([raw](../bench/results/campaign-one-machine.txt)):

| The campaign, s | 0.1 | Now | Medians |
|---|---|---|---|
| Compressed | 17.1, 17.9, 17.1 | 17.7, 20.1, 18.7 | 9% slower |
| Compression off | 48.6, 48.9, 50.4 | 54.3, 61.4, 54.7 | 12% slower |
| Compressed, two nodes killed | 22.2, 24.5, 25.0 | 24.8, 24.4, 23.9 | Level |

All of the loss is in the stencil, which takes 13 and 17% longer. We suspect the groups, but this build has many other changes,
and we have not run it with `layout` set to stripes to tell them apart. That is the next thing to do.

## Wrong guesses

- **We expected groups to lose to the local copy on separate machines**, because six members converge on one node. With members of 8 MiB they
  did (10.6 s a sweep against 9.8). An outbox then held too few for all eight nodes to be receiving. With members of 4 MiB they won (9.1). A member is now a
  24th of the outbox. That makes more entries in the directory on small nodes, so groups stop when it is a quarter full.
- **More connections for remote readers** (`992a743`, removed in `96a309e`). Four plain TCP flows between two machines carried 1.2 to 2.4 times what one
  did, but the analyses took 73 and 55 s against 49.
- **The barrier wait rose** from 15–26 ms to 68–80 on one machine: each rank's last extent waited 50 ms for partners. An end call now
  tells the matchmaker to stop waiting (`7278613`). The wait fell only to 55–62 ms. It did not help at all on separate machines, where the outbox takes longer to empty.
- **We asserted that the simulation makes compressed members.** It cannot: its members are shorter than a frame. An engine test with real sizes covers them.
