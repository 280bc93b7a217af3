# Results of release 0.1

These are of [the campaign](../bench/README.md) with 30 sweeps, on eight nodes of 256 MiB that share one 32-core virtual machine and one disk. The others
ran the same C kernels in the same memory, and kept one copy. [The present results](results-0.2.md) are apart.

![The campaign takes 50 s on saltpan and 57 s with two nodes killed, 196 s with MPI over mmap, and 187 s at best with Dask and Zarr. The hardware's limit is 22 s.](../bench/results/yardsticks/times.png)

| Measure | Each run | Target | |
|---|---|---|---|
| The campaign, s | 60.4, 50.4, 50.1 | | |
| The same, after the last fix | 54.2, 50.9, 48.1 | | |
| Dask + Zarr's time ÷ ours | 2.9, 3.7, 3.8 | ≥ 2 | met |
| Dask + Icechunk's time ÷ ours, with Icechunk uncompressed and ours compressed † | 3.3, 3.4, 3.4 | | |
| MPI over `mmap` ÷ ours, reading | 3.8, 5.6, 6.2 | ≥ 1.2 | met |
| The same, a stencil on scratch arrays | 3.8, 4.5, 4.1 | ≥ 1.2 | met |
| Our first version's time ÷ ours † | 5.6, 5.2, 5.6 | | |
| Two nodes killed ÷ none, with restart and repair | 1.06, 1.13, 1.14; after the last fix 0.91, 1.20, 1.05 | ≤ 1.5 | met |
| The worst barrier wait ÷ its sweep | 0.05, 0.04, 0.02 | ≤ 0.15 | met |
| Sweeps at 4 times memory ÷ the disk's read rate | 2.7, 2.1, 1.8 | ≥ 0.9 | met, helped by compression |
| Sweeps of a resident view ÷ a plain array's rate | 1.02, 1.01, 1.07 | ≥ 0.9 | met |
| A sweep after 100,000 overwrites ÷ a fresh one | 0.93, 0.99, 0.86 | ≤ 1.25 | met |
| A 4 KiB commit ÷ a synced write, slowest 1% in a campaign | 3.4, 3.5, 3.1 | ≤ 10 | met |
| The same, median on an idle pool | 13.7, 13.7, 13.8 | ≤ 10 | [**missed**](small-commits.md) |
| Flash read in five sweeps of 768 MiB from pooled memory, MiB | 4, 2, 0 | 0 | [**missed**](pooled-memory.md) |
| k-means's last sweep ÷ its second, the worst of four sizes | 1.08, 1.02, 2.84 | ≤ 1 | [**missed**](bottlenecks.md) |
| Flash writes in the stencil ÷ the disk's synced rate | 0.56, 0.47, 0.43 | ≥ 0.7 | [**missed**](bottlenecks.md) |
| The campaign ÷ the hardware's limit, [as it was then reckoned](../bench/README.md#the-baselines): from the disk's separate peak rates ([a mix of the two](yardsticks.md#the-limit-with-the-jobs-own-mix) later gave nearly as much) | 2.0, 2.3, 2.6 | ≤ 1.25 | [**missed**](bottlenecks.md) |

† On an AMD EPYC ([raw](../bench/results/release-alternately.txt)); the rest on an Intel Xeon ([raw](../bench/results/yardsticks)).
The machine matters: [earlier runs](../bench/results/yardsticks/earlier) on the EPYC gave 2.7 for scratch arrays, 1.2 at 4 times
memory, and 0.90 to 0.94 for a resident view.

**Much of the lead is compression.** The campaign's field is smooth, and shrinks 2.6 times, on flash and in the cache.
Real climatologies [shrank 1.2 to 2 times](compression.md) ([now](read-path.md) 2.7 for Levitus temperature). With compression off, two runs took 134 and 141 s,
and **there is little or no lead**: ten sweeps took 63 s, against 55 s for `mmap` and 64 s for Dask with LZ4 (one run each).

**Under faults**, a [history checker](history-checker.md) found no broken promise in 0.1: in two runs of an
hour, with 1.6 million transactions, nor on eight machines through power cuts, partitions and two machines destroyed. The
longest stall of commits was 3.7 s, and full protection was back within 16 s. In 10,000 simulated runs none broke either, and
the longest stall was 7.6 s. Earlier runs had stalls of up to 5.8 s, and 8.9 s simulated.

**At 512 nodes**, 1,000 writers saved 200 MiB each at one barrier, and the slowest end call took 0.8 s, or 3.5 s with
the leader killed. Writers that began only at the barrier waited in their writes instead: **the last of them finished 12 s
after it**. The directory made 13,100 small commits a second, short of its target of 20,000. The
[capacity plan](../docs/capacity.md) has the rest, misses included.
