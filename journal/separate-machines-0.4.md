# Five questions for separate machines, before 0.4

Each was written down before any machine was started.

| Question | What one machine of 32 cores left open | The fewest machines that answer it |
|---|---|---|
| **A.** Does format 10 keep every confirmed commit through real power cuts, of single machines and of all? | A killed process keeps its unsynced writes in the page cache. | Eight, one for each shard of 6+2, and a ninth for the record's clock |
| **B.** Does a notebook stay quick beside a sweep, when each node has its own disk? | The pacing was built on eight nodes that share one disk. | The same eight |
| **C.** On 512 nodes, does a step of 65,536 ranks with ten variables begin and end within 1 s, and is it read back with no refusal? | The ranks themselves take all 32 cores, so the 3 s there are not the directory's. | 64 of eight cores, for a core to each node, and five for the voters |
| **D.** Do they make five million lookups a second, beside 6,500 commits? | Lookups are answered by a program's own node, so one machine shows only its share. | The same |
| **E.** With 1,000 writers of 200 MB that do not compress, is the slowest end call under 2 s, and under 4 s with two machines lost? | One disk cannot take 250 GB. | The same |
