# Results of release 0.2

These figures were taken while 0.2 was being developed, at the commits that the raw files name. None is of the very last one, which differs by fixes. Every answer was
checked unless a row says otherwise. A figure in **bold** misses its aim. [Benchmarks](../bench/README.md) explains the commands, and the
[results of release 0.1](results-0.1.md) are apart. "One machine" is an idle virtual machine with 32 cores of an AMD EPYC and one disk.

## The site's job: 1,000 ranks and a million stripes

The [scale model](../bench/README.md#the-scale-model) has the site's 1,024 ranks and million stripes, each stripe tiny, on 16 nodes of one machine.
The [journal](scale-model.md) has every run, and the [raw output](../bench/results/scale-model.txt) their commands.

| | Before | Now | Aim |
|---|--:|--:|--:|
| Applying a barrier of 60 TB, the directory alone, s ([how](series.md)) | 13 to 44 | 0.08 | 0.25 |
| The directory's memory for that, MiB | 916 | 19 | 32 |
| Map entries for 8 writers of 512 MiB | 4,011 | 8 | 64 |
| The model, from the barrier to the last end call, s: slabs | did not end | 0.37 to 0.81 | 2 |
| … one batch | | 0.67 to 1.00 | 2 |
| … 32 × 32 tiles over slabs | | 0.54 to 1.33 | 2 |
| … tiles over tiles | | 0.66 to 0.94 | 2 |
| Another user's longest wait in a sweep, s | | 0.2 to **3.3** | 1 |
| The directory's memory in the model, MiB: on slabs; just after tiles | | 31.7 to **33.9**; **72 to 87** | 32 |

The rows join runs with stripes of 3+2 and of 6+2. Of three with 6+2, one reached its end, with every byte right, but its raw output was lost; one was stopped in its last check, and one filled
the disk. Two early runs with 3+2 [read wrong pages](pages-in-several-answers.md), which is mended. Some of the other user's waits are the one disk's. **Those of up to 1.8 s
after tiles replace slabs are the pool's, and their cause is not known.**

The [capacity plan](results-before-0.4.md#measured-on-512-nodes) has the runs on 512 nodes: storms, failovers, lookups, small commits and the campaign. They are of earlier code. On 32 nodes, the slowest 1% of small commits
has since become [worse](waiting-for-memory.md#end-to-end-little-gained-and-a-worse-tail), 126 to 176 ms against 42 to 72.

## The campaign against release 0.1

`saltpan bench campaign`, in turn with 0.1, on virtual machines whose runs vary by a fifth. The journal explains each miss, [on several machines](full-wire.md#later-runs) and
[on one](yardsticks.md#again-for-02-on-a-quiet-machine), and links the raw output. It also has earlier runs, of which several were better.

| Seconds | 0.1 | Now | Ratio | Aim |
|---|--:|--:|--:|--:|
| Eight machines, six sweeps, compression off | 123, 117, 116 | 68, 61, 63 | 0.54 | 0.55 |
| … compressed | 54, 58, 55 | 35, 30, 38 | **0.62** | 0.55 |
| … compressed, 30 sweeps | 197 | 139 | **0.71** | 0.55 |
| … with the analyses on other nodes, off | 108, 93, 96 | 69, 70, 70 | **0.73** | 0.7 |
| … and compressed, earlier | 68, 67, 55 | 47, 47, 45 | 0.70 | 0.7 |
| 64 machines of two cores, eight sweeps, off | 314 | 285 | **0.91** | 0.6 |
| … compressed, earlier | 105 | 82 | **0.78** | 0.6 |
| One machine, four sweeps, off | 28.2, 28.3, 31.9 | 32.2, 34.5, 31.0 | **1.14** | 1 |
| … compressed | 11.6, 12.9, 11.1 | 12.2, 13.8, 11.1 | **1.05** | 1 |

| Their time ÷ ours: one machine, four sweeps | Compressed | Compression off |
|---|--:|--:|
| The [first baseline](baseline.md) | 3.2, 2.6, 3.6 | 1.22, 1.04, 1.28 |
| Dask + Zarr, tuned again, with and without its best codec | 2.15, 1.83, 2.20 | 0.96, 0.86, 1.00 |
| MPI over `mmap`, one run | 1.44 | 0.54 |
| The hardware's limit, with the job's own mix of reads and synced writes | 0.27, 0.24 | 0.29, 0.28 |

So on one machine the lead over the peers comes from compression. They keep one copy, where the pool survives two losses. They have not been run on several machines.

| Other measures | Now | Aim |
|---|--:|--:|
| Eight machines: a sweep ÷ the time to send 7/6 of its stored bytes | **1.44, 1.38, 1.42** | 1.25 |
| … the median barrier wait, s: off, where 0.1 had 0.12 to 0.17; compressed, 0.12 to 0.14 | **0.11 to 0.33**; 0.10 to 0.13 | no worse |
| `auto` ÷ the best fixed layout: one machine; eight; slow disks (unchecked); 16 of 64 (two single runs) | 1.08; 1.05; 1.03; **1.12** and 0.88 | 1.1 |
| Flash written for each byte: one machine; slow disks (unchecked) | 1.34; 1.37 | 1.4 |
| Two nodes killed ÷ none, one machine, four sweeps: off; compressed | **1.39, 1.44**, 1.15; **1.49** | 1.2 |
| Writing noise ÷ the disk's synced rate (`bench/write_path.py`) | **0.46 to 0.66** | 0.7 |
| A 4 KiB commit ÷ a synced write (`bench/small_commit.py`, [raw](../bench/results/small-commit-and-fuzzer.txt)) | **9.1, 8.8, 8.9** | 8 |
| Several jobs at once ÷ 0.1: compressible; noise (`bench/mixed.py`, [raw](../bench/results/mixed.txt)) | 0.78; 0.71 | 0.8 |
| Thousands of small updates ÷ 0.1 | **1.09; 1.10** | 0.8 |
| 16 threads over cached data ÷ a plain array: just written; later | **0.25 to 0.38**; **0.46** to 0.50 | 0.5 |

## Views

The first three rows are page traces of 10,000 random loop nests, and exact. The others are single runs on one machine ([raw](../bench/results/paging.txt)). No answer was wrong.
The journal explains the misses of [the nests](paging-credit.md#real-runs) and of [the programs](ordinary-programs.md#the-second-run).

| | Before | Now | Aim |
|---|--:|--:|--:|
| Bytes fetched ÷ plain LRU's, median | | 1.17 | 1.25 |
| … worst; 8 nests are over the aim | | **9.4** | 4 |
| Faults that wait ÷ LRU's misses, worst; 6 nests are over | | **5.0** | 2 |
| Of 300 real nests, those that take over 2 s and their pages at 200 MB/s | | **15** | 0 |
| A tiled stencil ÷ untiled | 11 | **1.7** | 1.5 |
| Of 61 ordinary programs: right within 20 *T*; within 5 *T*; killed | 51; 45; 2 | **56; 50**; 0 | 59; 55; 0 |
| A random point ÷ a direct read and a round trip: on 3 nodes; on 8 | | 1.6; **2.6** | 2 |
| A transpose beyond memory ÷ a copy: noise; compressible | 5.3 to 13 | **6.1; 12** | 5 |
| The stencil on 4 × 4 tiles ÷ on slabs, compressed: depth last; first | 1.5 to 2.4, or fails | 1.03; 1.19 | 1.5 |
| The campaign's clustering in scikit-learn ÷ Dask + Zarr | over 1.37 | **2.0** | 0.7 |

One loop has become slower: a walk down 24,000 rows on a stand-in takes 46,000 faults, where the old pager took 1,158.

## Programs that fit, MPI, and imports

| | Now | Aim |
|---|--:|--:|
| A program that fits, with ÷ without saltpan; nine programs ([raw](../bench/results/mixed.txt); [on a busy machine](../bench/results/fits.txt), up to **1.32**) | 0.93 to 1.06 | 1.2 |
| An MPI message of 8 MiB within a machine, under `saltpan exec` ÷ without ([raw](../bench/results/mpi-messages.txt)) | **5 to 6** | 1.2 |
| Importing 200 small files ÷ the rate of one large one: one variable; four ([raw](../bench/results/transfer.txt)) | 0.96 to 1.01; 0.80 to 0.90 | 0.8 |

## Under faults, and in strangers' hands

**Random faults missed most of the bugs.** A later review by reading reproduced 88, some of which lost the whole pool, or confirmed writes with no fault. The
[journal](README.md#bugs) has those that are fixed, and the README [those that are not](../README.md#known-issues). The checker in `tests/record` now plays many of their
faults ([its runs](../bench/results/record-check.txt)). With the fixes the campaign takes from 1% less to 3% longer, by medians of three runs, which is within their noise ([raw](../bench/results/cost-of-fixes.txt)).
The figures on this page are of the code before them.

A model that wrote none of the code [checked the promises](checking-0.2.md) while nodes were killed, paused, cut off and brought back with old or empty disks
([raw](../bench/results/faults-0.2.txt)). A first run found a wrong read, which is mended. In the runs below no byte was wrong or lost, but **the aim of no violation and no stall over 3 s is missed.**

| | Transactions | Violations | Longest stall, s |
|---|--:|---|--:|
| An hour on one machine | 555,588 | **8** reads refused; 1 mistake of the checker's | **5.7** |
| An hour on eight, with power cuts | 258,466 | **1** commit refused; 2 such mistakes | **4.3** |
| Ten minutes on one, after more fixes | 95,386 | None | 2.4 |
| Ten minutes on eight, likewise | 52,655 | **1** of the order of versions, probably from their clocks | 2.2 |
| 50,000 simulated runs | | None | 8.8 |

[Four rounds of testers](trials-of-0.2.md), models that had written none of the code tried it as scientists and as hostile users. **Every round found something**, so a fifth probably would. In arrays themselves they found one wrong value, which took a forged
hash. The rest was in datasets, imports and exports, and in ways for a local user to stop a node. What is not mended is in [limits](../docs/guarantees.md#limits) and [security](../docs/security.md#what-is-not-protected).
