# Five questions for separate machines, before 0.4

Each was written down before any machine was started.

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
