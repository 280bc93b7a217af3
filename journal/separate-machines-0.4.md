# Six questions for separate machines, before 0.4

Five were written down before any machine was started.

| Question | What one machine of 32 cores left open | The fewest machines that answer it |
|---|---|---|
| **A.** Does format 10 keep every confirmed commit through real power cuts, of single machines and of all? | A killed process keeps its unsynced writes in the page cache. | Eight, one for each shard of 6+2, and a ninth for the record's clock |
| **B.** Does a notebook stay quick beside a sweep, when each node has its own disk? | The pacing was built on eight nodes that share one disk. | The same eight |
| **C.** On 512 nodes, does a step of 65,536 ranks with ten variables begin and end within 1 s, and is it read back with no refusal? | The ranks themselves take all 32 cores, so the 3 s there are not the directory's. | 64 of eight cores, for a core to each node, and five for the voters |
| **D.** Do they make five million lookups a second, beside 6,500 commits? | Lookups are answered by a program's own node, so one machine shows only its share. | The same |
| **E.** With 1,000 writers of 200 MB that do not compress, is the slowest end call under 2 s, and under 4 s with two machines lost? | One disk cannot take 250 GB. | The same |

[The raw output](../bench/results/separate-machines-0.4.txt) has every run. Traffic went through tunnels that use the nodes' cores, with round trips of 2 ms or more, and processors vary.
`bench.separate` founded each pool and ran its programs, and the results were copied before the machines were given back.

## A: yes (8 core-hours, with B)

At `23ab0c39` the history checker recorded 32,134 commits and 103,751 reads through 35 power cuts: 14 of all eight machines, 18 of two and 3 of one. It found no violation.
251 outcomes were in doubt, and each got a final answer that the reads agreed with. The pool came back unattended each time, fully protected within 5 s of the restart. The 16 reads that raised `RangeLost` were of a scratch array.

These cuts drop what a program wrote without a sync. They tear no block of 4 KiB, keep direct writes, and save all new names at any sync. So a missing sync of a folder, or a drive that loses its cache, would not show here; the simulation has those.
Shards are written directly, which makes this a weak test of their syncs. Nobody planted a missing sync to see whether these cuts would find it.

## B: no

One run each, with eight notebooks and sixteen ranks. The aims are 25 ms and 100 ms, with 85% of the sweep's rate.

| Each node's disk | Updates with no sweep: median; 99th percentile, ms | Beside the sweep | The sweep keeps |
|---|--:|--:|--:|
| As it came | 35; 105 | 43; 177 | 74% of 734 MiB/s |
| Capped at 80 MiB/s | 23; 61 | 84; 322 | 85% of 479 MiB/s |

On these links an update takes as long as the aim allows even with no sweep, and the two runs without one differ by half. Where the disk is not the limit, a sweep adds a quarter to the median, and loses more than it should.
Where it is, a sweep adds 61 ms. At that cap one shard of 1 MiB takes 12 ms, and an update makes three syncs in turn, each on several busy disks. So waiting for one or two shards each time would explain it; that was not measured.
A drive of 3 GB/s would make the same wait 40 times shorter. [A small payload in the commit's record](notebook-beside-a-sweep.md) would remove one of the three.

## C to F: 512 nodes (213 core-hours)

`92c2f1a8` ran on 69 machines of eight cores. A sixth question was added to them, from [the attempt on one machine](../bench/README.md#terabytes-and-repair), but was written here only afterwards:
**F. Does the pool hold 60 TB?** One machine needs 90 minutes for it. Each figure is of one run, and one machine was about three times as slow as the median.

### C: no refusal now, but not within 1 s

| 65,536 × 10, seconds | Begin and end | Write | Read back |
|---|---|---|---|
| `abc56c0c`, pieces of 16 KiB | 6.5, 6.3 | 3.8, 2.8 | Failed for most ranks |
| Now: written; updated with halos, twice | 4.3; 5.4, 3.1 | 2.6; 2.8, 2.8 | 4.5; 1.9, 2.4 |
| … as a batch | 5.8, 8.4 | 3.0, 3.9 | 1.6, 2.2 |
| Pieces of 1 KiB: updated twice; as a batch | 2.1, 1.1; 1.0 | 0.9, 0.9; 0.8 | 1.1, 0.8; 2.5 |

Nothing was refused, and no cell was wrong. The larger pieces are 10 GiB a step, which these tunnels need about a second for. But the leader's thread took 5.9 s for each such step and its read-back, against 1.4 for the smaller.
**So the leader's cost still grows with the bytes,** and the larger pieces take longest as a batch. Nobody has profiled that.

### D: no

376,000 lookups a second within one version, beside about 5,400 commits. Across versions it was 289,000, where `e205239` made 4,000. But that commit made 1,250,000 within one version, on 85 machines, and 26,000 small commits a second against 16,000 now.
Other hosts may explain that. So may [the mailboxes](mailboxes.md): 64 clients and eight nodes share eight cores, and polling gains only where cores are free. The two were not told apart. One machine with `--clients` far above its cores could do that.

### E: nearly

| 1,000 writers of 200 MiB, nodes of 1 GiB | End call: median; slowest 1%; slowest, s | First store to last end, s |
|---|--:|--:|
| `e205239`, on 85 machines | 0.9; 3.6; 4.8 | 13.5 |
| Now | 0.4; 1.6; **2.3** | **26.8** |
| … with the leader and a voter killed | 0.4; 1.6; **4.8** | 29.9 |

All committed, and read back whole. **The end calls are shorter, but the whole storm takes twice as long,** on a fifth fewer machines. Plain TCP was not timed here, so the links' part in that is not known. About 3,500 shards were sent again to go round slow holders.
The kills came 8 s after the writers' barrier, with all others in mid-write, but the two victims' own writers had ended. So this is not two machines lost at the end calls.

The read-back took 75 s against 11, and read twice the bytes that it wanted. It had moved nine tenths of those after 30 s. I had set time limits by the old figures, and so lost the first two storms, and 28 core-hours.

### F: yes, of constants

60.0 TB in 209,550 extents took 76 MiB of the directory and 34 GiB of flash. It was written in 184 s, swept in 188 s, came back from a power cut of all machines in 49 s, and was protected again 25 s after two machines with 16 nodes were killed.
Every stamp was then right. One commit of the 28,000 was refused, when a starved machine lost its lease; the benchmark now writes such a slab again.

The phases read only the stamps and 1/256 of the other bytes. An independent tester (a model) showed that this misses zeroed frames, so it is now the option `--sample`.
Such data says nothing of the rates of disks, links or repair. Its extents are over four times as large as those of real data can be, which would need that many more of them. Why the restart took 49 s was not looked into.
