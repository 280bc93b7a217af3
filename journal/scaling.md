# The campaign from 8 to 512 nodes

**Question.** With fixed work for each node, does the campaign on 128 machines take at most 1.25 times as
long as on 8? Each has two cores, a node of 256 MiB, two ranks and 512 MiB of field
([how](../bench/README.md#on-separate-machines)). One run each, every answer right to the bit. Raw:
[`scale-campaign.txt`](../bench/results/scale-campaign.txt).

| Machines (measured, acc07f2) | 8 | 32 | 128 |
|---|---|---|---|
| Campaign | 167 s | 218 s | 261 s: **1.56 times** |
| A stencil sweep | 4.09 s | 5.31 s | 6.29 s |
| Its median and slowest rank | 3.49, 4.02 s | 3.66, 5.21 s | 4.21, 6.11 s |
| Barrier wait, median and worst | 65, 159 ms | 85, 153 ms | 97, 166 ms |
| A k-means sweep | 1.39 s | 1.85 s | 2.39 s |
| Plain TCP, for each machine | 377 MB/s | 322 MB/s | 266 MB/s |

## The pool, or the machines?

It does not. But a sweep takes as long as its slowest rank, and these are virtual machines on shared hosts. That is
an easy excuse, so it was tested: **the same 128 machines ran as 16 separate pools of 8, all at once.**

| | 16 pools of 8: least, median, most | One pool of 128 |
|---|---|---|
| A stencil sweep | 4.91, 5.98, 6.38 s | 6.29 s |
| A k-means sweep | 1.70, 1.94, 2.17 s | 2.39 s |

Pools that share nothing were as slow. Against their median, the large pool costs 1.05 times in the stencil
and 1.23 in k-means, or 1.10 for a sweep of each. The rest is the machines.

## The part that is ours

In k-means, the time from the slowest rank to the next sweep was 0.05 s for 16 ranks, 0.09 s for 64, 0.5 s
for 256 and **5.4 s for 1,024**. Without MPI, ranks add up their sums by appending them to an array, and then
each reads them all: a tiny extent for each pair of ranks. The stencil's meeting reads no data, and stayed
under 0.2 s. The pool is a poor all-reduce; a large job should use MPI for that (`--mpi`), which these machines lacked.

## 512 nodes

256 machines were asked for, and 234 worked. Each ran two or three nodes with their ranks.

The campaign on nodes of 256 MiB **failed** in the stencil with `NoSpace`: two fields of 256 GiB in extents
of 6 MiB are more than [a directory of 64 MiB](directory-scale.md) holds. Small stand-ins do not scale to
512. With 1 GiB a node, so that the field fits in memory, three sweeps took 72 s and every answer was
right. A stencil sweep took 13.8 s, its median rank 6.0 s, and the barrier wait was 127 ms, at worst 261.

That pool then took a [storm](storm.md) and two losses. Runs of that size found two faults that no smaller
one and no simulation had: [racks skewed placement](placement.md), and
[cold readers starved commits](directory-scale.md).

## 1,024 nodes, simulated

`cargo run --release -p saltpan-sim -- 0 16 --nodes 1024` runs the production code under faults, on tiny
arrays ([`scale-simulation.txt`](../bench/results/scale-simulation.txt)). In 16 seeds and 911,000 commits,
no promise broke. The longest stall was 2.1 s, and the longest return to full protection 12.2 s. Work takes
no time there, so this checks the logic, and says nothing about speed.

In those runs, most nodes' commits were of no bytes, [by mistake](last-reading.md). With that mended, 8 new seeds broke no promise
either; the longest stall was 3.8 s.
