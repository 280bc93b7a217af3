# Where the campaign's time goes

## The question for separate machines

Written before any was started. On one machine the eight nodes share a disk and a memory system, and 32 cores cannot hold 512 nodes that work.
So: **with the campaign's 512 MiB of field on each of the site's 512 nodes, does a sweep take longer than on eight, and is that a tail, a wait or more work?**
The fewest machines that answer it are 512 of one core, with five more for the voters. Eight of the same kind give the comparison.
No more than 500 machines could be had, so the large run has 495 nodes and five voters.

## Method

`python -m bench.breakdown` runs the campaign with all 30 sweeps, and checks every answer. On separate machines, `bench.breakdown.record` runs beside each node, and `bench.breakdown.table` adds the records up.
It samples what each rank's thread waits in (50 times a second on one machine, else 20), and takes processor, disk and stolen time from the kernel. All runs are of `668aae01`, with compression on.
[The raw output](../bench/results/breakdown.txt) has the rest.

- **Done** is the sum, over the sweeps, of the time at which that share of the nodes had finished the sweep. Of eight nodes, 90% is the last.
- **One machine** is a virtual one with 32 cores of an AMD EPYC and one disk. It ran three times, in 51.8, 53.1 and 55.3 s, and the table has the median run.
- **Separate machines** are virtual, have one core each, and ran once. Their traffic goes through tunnels that use that core. The eight had an older processor than the 495, so the two columns do not show scaling by themselves.
  The 495 ran as a team, with a step for each sweep: see [what failed](#what-failed).

## The table

| | One machine, 8 nodes, 4 GiB | 8 machines, 4 GiB | 495 machines, 248 GiB |
|---|--:|--:|--:|
| **The campaign, s** | **53.1** | **268** | **597** |
| The limit, s | 18.7 | 70 | 166 |
| Times the limit | 2.8 | 3.8 | 3.6 |
| **Stencil:** half, 90%, all done, s | 42.8, 44.4, 44.4 | 140, 244, 244 | 273, 345, 456 |
| Its ranks up to 90%: running; waiting for a core | 10%; 7% | 2%; 8% | 1%; 5% |
| … waiting for a page; in an end call; for other ranks | 74%; 4%; 5% | 48%; 3%; 40% | 68%; 25% for both |
| Its cores: arithmetic; faults and pagers; nodes | 3%; 11%; 31% | 2%; 7%; 20% | 1%; 3%; 15% |
| … tunnels and the rest; stolen by the host; idle | 0%; 0%; 54% | 24%; 14%; 35% | 30%; 11%; 39% |
| Disks busy | 92% | 5% | 4% |
| GB written; read; sent | 67; 24; 78 | 108; 19; 61 | 6,464; 1,849; 3,882 |
| An end call: median; slowest 1%, ms | 39; 406 | 196; 514 | A step commits 268 ms after its last rank (median) |
| **K-means:** half, 90%, all done, s | 7.9, 8.4, 8.4 | 16, 22, 22 | 31, 50, 126 |
| Its ranks up to 90%: running; waiting for a core | 38%; 19% | 12%; 44% | 4%; 20% |
| … waiting for a page; for other ranks | 34%; 9% | 18%; 26% | 32%; 43% |
| A meeting, with the wait for the last rank: median; slowest 1%, ms | 28; 98 | 180; 1,823 | 2,627; 7,206 |
| **Density scan:** half, 90%, all done, s | 0.74, 0.75, 0.75 | 3.3, 3.6, 3.6 | 56, 57, 60 |
| Its ranks up to 90%: in calls; waiting for a page | 25%; 47% | 45%; 38% | 91%; 2% |
| **Sections:** half, 90%, all done, s | 0.34, 0.37, 0.37 | 1.2, 2.1, 2.1 | 2.6, 3.6, 6.0 |
| Its ranks up to 90%: in calls | 80% | 54% | 67% |

The nodes' share includes their own sending, which was not measured apart from their coding and ciphers.

**The limit** takes the busiest resource of each phase, for the bytes that the pool moves today. On one machine that is the bare disk in the stencil (16.3 s, by `bench/campaign_limit.py`), and
a rank's arithmetic in the analyses (2.4 s). On separate machines it is the one core: the ranks' arithmetic (7.6 and 7.0 s), and all that the kernel and the tunnels took outside the pool's processes (62 and 159 s).
That includes the recorder, so these two limits are too high, and the true ratios are worse. Fewer bytes would lower all three.

## Why the last were last

- **One machine: no tail.** The last node of a sweep changes from sweep to sweep, and all 30 cost 1.5 s beyond the median node. Its lateness is waits for pages.
  The disk has a request outstanding 92% of the time, yet moves 2.0 GB/s where it alone does 5.6, with half the cores idle. Ranks wait for the outbox for half of the stencil.
- **Eight machines: one slower machine.** It was last in 26 sweeps of 30. Its arithmetic took 2.3 times the median, and the host took 25% of its core, against 13% of the median one's. It wrote half as much as the others, so it had no more work.
  It cost 104 s, or 42% of the stencil.
- **495 machines, stencil: a tail of 24%, on changing machines.** None was last more than three times. A node's time goes with what the host stole from it (a correlation of 0.71), and the last rank's lateness is five parts waits for pages to one of its own core.
  The slowest tenth wrote less than the median. Whether those pages waited for the rank's own node or for a holder was not measured.
- **495 machines, k-means: two slow machines, and a tail of 60%.** They were last in 27 sweeps of 30. Their arithmetic took 1.7 times the median, but most of their lateness is waits for pages, although they read no more than the others.
- **495 machines, density scan: coordination.** Its ranks spend 91% of their time in calls, and all finish together. Each gathers from all others; that this is the cost is from reading.

No fault was made. Even so, on the 495 the nodes logged 20,808 silent peers and 102 ended leases, `status` once called 380 nodes silent with three voters answering, and it named up to 28 as slow. The job went on, and every answer was right.
The leader's directory took 129 s of processor time in the stencil's 462 s.

## What to change

1. One machine is busy, but with neither its disk nor its cores at their limit. The pool takes 14 times the arithmetic's processor time in the stencil, so give each byte less to do, and keep the disk's queue fed.
2. At the site's size the tail is 187 s of 597. A slow machine's own ranks cannot be moved within a step, but their pages can come from elsewhere. First measure what a slow node's page waits for.
3. A gather over all ranks, and the false alarms of a loaded pool, grow with the pool. Both need a case on one machine.

## What failed

The first run on 495 machines let the ranks meet through an array, as `saltpan bench rank --rank` does. Each meeting took about 11 s, even in the reference job, whose arithmetic takes 0.1 s a sweep. As a team the same sweep took 0.46 s.
Every rank reads a row from every other node, and in so large a cluster these tunnels delay the first packet to a peer. The two causes were not told apart. That run was stopped after 13 sweeps.

The machines took 203 core-hours in all.

## The question after the changes to the data path

Written before any machine was started. On one machine the eight nodes share a virtual disk that stalls, and one memory system.
So: **what are fewer bytes and less processor time worth when each node has its own disk and memory, and the analyses read slabs that other nodes wrote?**
Eight machines answer it, with `668aae01` and the new code in turn.

Each machine had eight cores and a node of 256 MiB, and each analysed the slabs of the node four places on. The new code was `d58db53a`. Every answer was right ([raw](../bench/results/breakdown.txt)).

| Three runs each, in turn | `668aae01` | New |
|---|--:|--:|
| **The campaign, s** | **98, 118, 79** | **128, 91, 77** |
| The host took, of the cores in the stencil | 15%, 21%, 15% | 21%, 15%, 18% |
| Stencil: half of the nodes done, s | 53, 62, 43 | 61, 46, 44 |
| … all done | 75, 91, 59 | 88, 60, 56 |
| K-means: half done; all done, s | 9, 11, 9; 22, 25, 19 | 12, 10, 9; 37, 29, 20 |
| The stencil's GB written; read; sent | 108; 23; 60 | 97; 18; 57 |
| Its cores idle; disks busy | 59 to 62%; 20 to 24% | 55 to 60%; 20 to 23% |
| Six sweeps with compression off, one run, s | 57 | 46 |

**These machines cannot answer the question.** A run's time goes with what the host stole, and the two versions overlap. The new code writes 11% less and reads 22% less. K-means was slower with it in all three pairs, by its tail: its median node was level.
Neither cores nor disks are near their limit here. In the first pair, ranks waited for a page 58% of the stencil and for each other 28%, and the last node's lateness was waits for pages and for a core.
The least that the arithmetic needs is about 5 s. A round trip through these tunnels takes 2 ms at best, so I suspect that a stand-in's small windows bind it. That was not tested.

The run at the site's size was not repeated. These machines took 19 core-hours.

## One machine, after those changes

One run of `22e7db35`, whose host took 18% of the cores in the stencil. So its times are longer than [those taken in turn](../docs/results.md#the-campaign), and only its shares and bytes compare with the first table.

| | Stencil | K-means | Density scan | Sections |
|---|--:|--:|--:|--:|
| Half, 90%, all done, s | 44.6, 45.7, 45.7 | 10.2, 10.9, 10.9 | 0.92, 0.93, 0.93 | 0.41, 0.45, 0.45 |
| Ranks up to 90%: running; waiting for a core | 10%; 8% | 33%; 16% | 9%; 8% | 3%; 2% |
| … for a page; in calls; for other ranks | 73%; 5%; 4% | 42%; 0%; 9% | 51%; 30%; 2% | 0%; 80%; 14% |
| An end call or a meeting: median; slowest 1%, ms | 43; 396 | 38; 102 | | |

It took 57.1 s, against a limit of about 17: the earlier bare disk's 16.3 s scaled to the 63 GB written and 19 read, and 2.4 s of arithmetic. There is still no tail, and the disk is still busy 92% of the stencil.
The pagers' share of the cores fell from 11% to 8%, and the nodes' stayed at 31%. **So the picture has hardly changed.** What is left is in [the write path's entry](write-path.md).
