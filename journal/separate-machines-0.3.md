# Three questions for separate machines, before 0.3

Each was written down before any machine was started.

| Question | What one machine of 32 cores left open | The fewest machines that answer it |
|---|---|---|
| **A.** Does a saved sweep take at most 1.15 times what even TCP needs for its bytes? | Its nodes share one disk and a loopback, so the disk or the processor is always the limit, and never a link. | Eight of 8 cores: one for each shard of 6+2 |
| **B.** Does a step of 32,768 ranks on 512 nodes commit within 2 s? Do 500,000 lookups a second hold beside 6,500 commits? | That step takes 0.7 to 1.2 s on 16 nodes. But ranks are grouped by node, so 512 nodes send 32 times as many groups and packs, and on one machine each would have a sixteenth of a core. | Five for the voters, and enough others to give each node a core or more |
| **C.** Does the site's day pass with real power cuts and 500 GB stored, and how long does repair take? | A killed process keeps its unsynced writes in the page cache, and the one disk holds neither 500 GB nor a repair's parallel traffic. | About 100 small ones, since each has 8 GiB that a power cut acts on |

The figures are in the [capacity plan](../docs/capacity.md), and the [raw output](../bench/results/separate-machines-0.3.txt) has every run that was kept. All are of `abc56c0c`.
Traffic went through tunnels that use the nodes' cores, and processors vary.

## A: only on large nodes, uncompressed (13 core-hours)

We paired each campaign with one run of even TCP. That was too little: a run lasts 1 to 5 s, and its rate varied by a factor of 2.4. The medians of the pairs meet the aim
in three cases of four. Against TCP's median over each series of twelve, only one does, and we report that.

On large nodes the nodes' processor time fell to 0.44 of 0.2's, and to 0.34 compressed. On small nodes without compression nothing was gained: the new code was 1 to 15% slower in each pair.
No machine was over 65% busy. On small nodes the first of the four sweeps takes about 1.4 times as long as the others, which explains part of that miss. The rest is unexplained.

## B: yes for 32,768 ranks, and a failure beyond (27 core-hours, and about 275 wasted)

All eight steps began and ended within 2 s, with the median machine at most 14% busy. Counting the stores too, the first batch took 2.24 s.

At 65,536 × 10 every commit succeeded, but 36,451 and then 49,203 read-backs failed. On each of the 477 nodes that reported one, the first was a begin that the leader did not answer in time.
Overload should slow callers, not refuse them. The directory alone takes under a second for that step's locks and commits, so that figure does not predict a real step. The leader was not profiled,
the cause is not known, and there is neither a fix nor a test. The pool also named 50 nodes as slow although no fault was made.

Runs of `wire`, `storm` and `directory` were queued behind these. The 69 machines were then left unattended for 30 minutes and reclaimed with their output, so the lookups are unanswered.
Results should be copied, and machines released, by the same command that starts the runs.

## C: not run

No time was left for the day, or for the campaign under `saltpan run` in its place. So these runs say nothing of power cuts, of 500 GB, or of repair on separate machines.
