# Every figure, as the results stood before 0.4 was tuned

[The results](../docs/results.md) keep only the figures of the release. This is the whole page and the capacity plan at `994d467d`, with the figures of earlier commits that have not been measured again.

A figure in **bold** misses its aim. Every answer was checked, and [benchmarks](../bench/README.md) explains the commands. `1b35f8d7` is release 0.2, against which several aims are set.
"One machine" is an idle virtual machine with 32 cores of an AMD EPYC and one disk, and "a busy machine" is such a one beside other work. That disk gives 2.5 to 5.3 GB/s, depending on its host,
so compare only figures of one table. "Recorded in" names the commit that first gave a figure, where the commit that ran was not noted.

## The aims

| Speed | Aim | Result | |
|---|--:|--:|---|
| [The best peer's time](#against-peers-and-the-hardware) ÷ the pool's, for 30 sweeps on stand-ins | 3.7 | **2.5** | **Missed** |
| On nodes of 1 GiB, the pool's time ÷ MPI over `mmap`: compressed; off | 0.5; 1.4 | **1.10; 2.58** | **Missed** |
| [The campaign](#the-campaign) ÷ `668aae01`: compressed; off; on nodes of 1 GiB | 0.65; 0.75; 0.7 | **0.84; 0.97; 0.86** | **Missed** |
| … with two nodes killed, and the job started again | 0.56 | **0.67** | **Missed** |
| [CPU-s for a GB](#writes-on-a-large-node) written; updated, ÷ 0.2 | 0.4 | **0.65 to 0.69; 0.59 to 0.66** | **Missed** |
| … [read cold](#holders-cold-reads-and-the-disk), into an empty cache; a full one | 0.35 | **0.60 to 0.85; 0.68 to 0.98** (the latter on four busy cores) | **Missed** |
| [The rate of 12 writers](#writes-on-a-large-node) ÷ 0.2 | 3 | **1.4 to 1.6** | **Missed** |
| [A first sweep of cached data](#views-on-a-large-node) ÷ plain memory's rate | 0.8 | **0.6** | **Missed** |
| Later sweeps of 85% of a node, likewise | 0.9 | About 1 | Met at 13.6 GiB; not run over 21 GiB |
| [Ordinary programs, loop nests and mixed traffic](#programs-against-1b35f8d7) ÷ 0.2 | No slower | 0.96 to 1.04 | Met, within the noise |
| [A saved sweep on eight machines](#the-capacity-plan) ÷ even TCP: large nodes; stand-ins, each off and compressed | 1.15 | 0.96, **1.37; 1.22, 1.28** | **Missed** in three of four |

| Many ranks and nodes | Aim | Result | |
|---|--:|--:|---|
| [A step](#a-rank-on-every-core) of 4,096 ranks × 10 variables; of 32,768 × 1, s | 1.5; 2 | 0.89; 1.2 at worst | Met |
| Reading each back, s | 0.8 to 1.3; 4.8 | 1.0; 1.1 at worst | Met |
| [The leader's time](#the-next-bottleneck) for a step of 65,536 × 10 with updates and halos, s | 0.5 | 0.5 replayed; **2.0 to 2.2** with real ranks | **Missed** |
| Another user's commits meanwhile, 99th percentile, ms | 100 | 57 to 98; up to **132** beside large tiles | Met for small tiles |
| A step of 320,000 × 10 from 2,500 nodes, replayed, s | 1.5, and no refusal | **2.8 to 8.3**; no refusal | **Missed** |
| The directory for 100,000 finished fields, GiB | 32 | 20, computed from one | Met |
| A cold point among 32,768 tiles ÷ among 1,024 | 2 | 0.9 | Met |
| Extents with 128 ranks on a node, MiB | 32 | 52, **16, 7.6** | **Missed** |
| [The longest pause with 2 million arrays](#many-nodes-and-many-arrays), ms | 50 | **214** | **Missed** |
| [A read's begin and end; a 4 KiB commit](#small-operations), ms | 0.25; 0.7 | **0.42 to 0.51; 2.5 to 2.9** | **Missed** |
| The leader's time for a small commit, µs | 10 | **47** | **Missed** |
| Lookups a second, beside 6,500 commits a second | 500,000 | 1,199,000 beside **3,050** on one machine; **376,000** on [512 nodes](#measured-on-512-nodes) | **Missed** |
| [Nodes](#many-nodes-and-many-arrays) | 2,500 | 2,500 simulated; 1,400 processes | Met |

| Through faults | Aim | Result | |
|---|--:|--:|---|
| [A barrier; a reduction](#jobs) among 1,024 ranks, ms | 20 | 4.5; 14 | Met |
| [A job](#jobs) through a drain ÷ undisturbed | 1.05 | 1.02, **1.57** | **Not shown** |
| … through two nodes killed | 1.15 | 0.92, 1.04 | Met in two runs |
| … through a rolling restart | 1.2 | 1.01, 0.98 | Met in two runs |
| [Sweeps beside a slow node](#slow-nodes) ÷ before | 1.2 | 0.88 to 1.16; once **1.27**, for a disk of 10 ms | Met but for that run |
| A healthy pool: nodes suspected; more bytes sent | 0; 2% | 0; 0.7%, and **3 to 4%** on a saturated disk and links | Met unless saturated |
| [A stuttering leader](slow-nodes.md) gives way, s | 5 | Under 5, in simulation | Met |
| [A drain](#repair-and-drains): bytes sent for each held; share of its link | 1.1; 70% | 1.00, once **1.14**; 81 to 92% | Met in the median |
| An idle pool's repair, as a share of the links | 70% | **56 to 62%** | **Missed** |
| The 99th percentile beside repair ÷ quiet | 2 | 1.2; up to **3.4** when cores or links are short | **Missed** |
| [Triples of nodes that lose data](stable-copysets.md), after 200 changes in a model | 0.064% | 0.064% | Met |
| [The risk from five dead nodes](wide-stripes.md), 6+2 ÷ 12+3, in a model | 20 | 19 | Nearly met |
| [A day of forty users](#a-day-at-the-institute): jobs that fail; the cost of its faults | 0; 20% | 0 of 151; 3%, but **34%** in a short day of six users | Met in one run, on saturated cores |

| Files | Aim | Result | |
|---|--:|--:|---|
| [The mount](#exports-backups-and-the-mount): a header of 60 TB, ms; one reader, GB/s | 100; 1 | 52; 0.26 to 0.45, on a crowded machine | Met; **missed** |
| `cdo timmean` ÷ on a cached local file | 1.2 | **1.6 to 2.9** | **Missed** |
| Plain exports and backups ÷ an import's rate | 0.7 | 0.7 to 2 | Met |
| Compressed exports, likewise | 0.7 | Down to **0.3** | **Missed** |
| A profile by `vindex` ÷ by a copy call | 0.1 | 0.001 | Met |
| A random patch of 8 × 64 × 64, ms | 2.4, half of cached Zarr's | **18**, from flash on a stand-in | **Missed** there |

## The campaign

`saltpan bench campaign --field 4GiB` on one machine without AVX-512, in turn with `668aae01` ([raw](../bench/results/campaign-0.4.txt)). The host took 25, 31 and 180 CPU-s from the new code's slowest run in the first, second and last rows, and at most 10 from any other.

| Seconds | `668aae01` | `01c7d227` | Ratio of medians | Aim |
|---|--:|--:|--:|--:|
| All 30 sweeps, compressed | 50.6, 52.8, 52.6 | 50.7, 42.2, 44.0 | **0.84** | 0.65 |
| `--kill-two` | 82.0, 69.8, 74.1 | 49.8, 58.2, 49.1 | **0.67** | 0.56 |
| `--memory 1GiB` | 44.2, 45.4, 48.3 | 39.5, 38.2, 38.9 | **0.86** | 0.7 |
| `--set compress=false --sweeps 6` | 58.2, 49.4, 54.4 | 47.5, 52.8, 62.7 | **0.97** | 0.75 |

Much of the gain is from [a filter for smooth floats](fitted-filters.md). It shrinks this field by a further fifth, but the real fields that were tried by 6% at most.

Losing two nodes costs **1.13** times the undisturbed time, where the aim is 1.1. On [eight machines](where-the-time-goes.md#the-question-after-the-changes-to-the-data-path), with the analyses on other nodes than wrote the field, `d58db53a` took 77 to 128 s against 79 to 118.

With compression off the stencil rewrites 17 GiB of flash, and the disk stalls under that: `python bench/disk_footprint.py` gets 4.8 GB/s from it over 3 GiB, and 2.0 GB/s over 18 GiB.

## Against peers and the hardware

With all 30 sweeps, `python -m bench.baselines.cases --sweeps 30 pool mmap` took 51.9 s for the pool and 130.1 s for MPI over `mmap`, in one run at `22e7db35` ([raw](../bench/results/campaign-0.4.txt)). That is **2.5** times as fast, where the aim is 3.7.
Dask with Zarr on MinIO has no time yet: on the full field it ran out of memory with 2 GiB a node.

The pool's lead is smaller with few sweeps. This is `python -m bench.baselines.cases --sweeps 4` on one machine, three times in turn, at `7971626c` ([raw](../bench/results/campaign-0.3.txt)). The field is 4 GiB. The host slowed the first round.

| Seconds | Stand-ins of 256 MiB | Median ÷ the pool's | `--memory-mib 1024` | Median ÷ the pool's |
|---|--:|--:|--:|--:|
| The pool | 19.7, 9.8, 14.3 | | 11.1, 10.6, 12.1 | |
| … with compression off | 35.2, 36.5, 33.4 | 2.47 | 25.5, 34.8, 26.0 | 2.35 |
| MPI over `mmap` | 16.4, 18.4, 18.2 | **1.28** | 11.5, 7.5, 10.1 | **0.91** |
| Dask + Zarr, with Blosc LZ4 | 23.7, 21.8, 23.0 | **1.62** | 16.0, 15.4, 15.6 | **1.41** |
| The arithmetic alone, on plain memory | | | 2.4, 2.5, 2.4 | 0.22 |

The best peer is MPI over `mmap`. What lead the pool has here comes from compression, which halves this field:
without it the pool takes 1.9 to 2.6 times as long as that peer. The peers keep one copy, where the pool writes a third more and survives two losses. They have not been run on several machines.

### The next bottleneck

Eight nodes share one virtual disk here, which [stalls](disk-stalls.md) while the stencil's three versions take over about 6.3 GB. The first ten sweeps hardly compress, and take 14 to 17 s. Late ones take 0.7 s, which is
near the limit of their [passes over memory](write-path.md). K-means takes 0.23 s a sweep, and what binds it is not known.

## Beside a sweep, and through faults

[These programs](../bench/README.md) in `bench/load/` ran once each, on one machine but for the last row.

| | Result | Aim |
|---|--:|--:|
| `notebook.py --seconds 6`: small updates beside another user's sweep, median and 99th percentile, ms | 20; 48 | 25; 100 |
| … by `notebook_apart.py` on [eight machines](separate-machines-0.4.md#b-no) 2 ms apart, where they take 35; 105 with no sweep | **43; 177** | 25; 100 |
| … the share of its rate that the sweep keeps | 89% | 85% |
| `long_write.py`: the end call of 5 GiB after one holder is killed; two, s | 0.03; **2.3** | 1; 2.1 |
| `storm.py --freeze --rounds 1`: the slowest end call of 1,000 writers of 1 MiB; 2 MiB, s | **0.88; 1.52** | 1.5 times the bare disk's 0.27 to 0.45; 0.69 to 0.99 |
| … with two silent nodes | 1.18; 2.01 | 1.5 s more |
| `full_flash.py --flash-mib 448` on a busy machine: writers in a nearly full pool after a repair, MiB/s | 202, with none refused | No refusal |

## Writes on a large node

`taskset -c 0-11 python bench/node.py --mib 2048 --memory 8GiB --phases write,update` on one machine. These are means of two runs of `393cb48f`, against medians of three of `1b35f8d7`, in turn
([raw](../bench/results/campaign-limit.txt)). CPU-seconds count the program, its node and the holders, whose flash is in `/dev/shm`.

| 12 writers | Processes | ÷ `1b35f8d7` | Threads | ÷ `1b35f8d7` | Aim |
|---|--:|--:|--:|--:|--:|
| CPU-s for each GB written: noise | 3.3 | **0.65** | 3.3 | **0.69** | 0.4 |
| … floats, compressed | 2.4 | **0.66** | | | 0.4 |
| CPU-s for each GB updated: noise | 3.5 | **0.66** | 3.8 | **0.63** | 0.4 |
| … floats, compressed | 2.6 | **0.59** | | | 0.4 |
| GB/s written: noise | 3.5 | **1.6** | 2.6 | **1.4** | 3 |
| … floats, compressed | 4.6 | **1.6** | | | 3 |

## Holders, cold reads and the disk

`taskset -c 0-11 python bench/node.py --mib 1024 --memory 2GiB --phases cold,refill --shapes procs` on one machine, in turn with `1b35f8d7`. These are CPU-s for each GB, of the program, its node and the holders.

| A cold read by 12 processes | `1b35f8d7` | `44c8a06f` | Ratio of medians | Aim |
|---|--:|--:|--:|--:|
| Noise, into an empty cache | 7.55, 4.59, 5.09 | 3.00, 3.31, 3.06 | **0.60** | 0.35 |
| Compressed floats, into an empty cache | 3.24, 3.15, 3.52 | 2.24, 2.77, 3.16 | **0.85** | 0.35 |

Reads into a full cache have not been timed on idle cores. These are from four cores of a busy AMD EPYC virtual machine, with `--phases refill --width 12`:

| Into a full cache | `1b35f8d7` | `4cc057c6` | Ratio of medians | Aim |
|---|--:|--:|--:|--:|
| Noise | 3.27, 3.23, 3.40 | 1.86, 2.22, 2.36 | **0.68** | 0.35 |
| Compressed floats | 2.14, 2.18, 1.98 | 2.10, 2.09, 1.53 | **0.98** | 0.35 |

On 12 idle cores, [plain threads](../bench/README.md#one-large-node) that only seal, send, open, checksum and store shards take 1.5 to 1.6 CPU-s for each GB of shards written, and 1.2 to 1.3 for each GB read.

## Small operations

`python bench/small_operations.py` on one machine, with 8 nodes that share its disk. Medians in ms, of two runs of `d1eaa4cc`.
The floor is what bare processes took for the same messages and syncs.

| | Result | Floor | Aim |
|---|---|---|---|
| A read's begin and end, from C | **0.51, 0.42** | 0.23, 0.18 | 0.25 |
| … from Python | **0.84, 0.79** | | 0.25 |
| A 4 KiB commit, by `saltpan_assign` | **2.9, 2.5** | 1.06, 0.88 | 0.7 |
| … by `a[i] = x` | **3.5, 2.8** | | 0.7 |
| … by a begin and an end, from C | 4.1, 3.5 | | |

With `saltpan bench directory --nodes 16 --memory 4GiB --seconds 3 --commit-pause-ms 0 --dir /dev/shm`, in one run, the leader's directory thread took **47 µs** for each of 7,600 commits a second,
where the aim is 10.
With `--seconds 2 --entries 5000`, in one run, readers made 1,199,000 lookups a second beside 3,050 commits, and **139,000** when the host was busy. Fifteen in sixteen are of unwritten bytes.

## Many nodes, and many arrays

| `python bench/many_nodes.py --nodes 1400` on one machine, one run of `d1eaa4cc` | |
|---|---|
| Until all are up | 6.1 s |
| Idle cores: the leader; a mean node | 0.33; 0.012 |
| After the leader and two holders are killed: the first commit; the wait for repair | 1.1 s; 9.3 s |
| Leases that other nodes lost | 0 |

The simulation with `--nodes 2500` broke no promise on seeds 10000004, 10000006, 10000007 and 10000009, which include a power cut of all nodes. Seed 10000005 was stopped at 10 GB of memory.

| A large catalog, one run each | | Aim |
|---|---|---|
| `python bench/catalog.py --arrays 2000000` on one machine: making them. The run was stopped before its other phases ended | 233 s | |
| … another program's longest commit meanwhile | **214 ms** | 50 ms |
| The directory alone, by [`--example catalog -- 2000000`](../bench/README.md#a-large-catalog), on 32 cores at a load of 250: a named snapshot | 34 s in 3,346 entries | |
| … its median and longest entry | 10 ms; **55 ms** | 50 ms |
| … those of its deletion | 13 ms; 18 ms | 50 ms |

## A rank on every core

`python bench/ranks.py` with [these options](../bench/README.md#a-rank-on-every-core), three times on one machine, on data that does not compress. Recorded in `ef58fd12`.

| What | Measured | Aim |
|---|---|---|
| 4,096 ranks × 10 variables on 16 nodes: begin and end a step on tiles, plain or as a batch | 0.45 to 0.89 s | 1.5 s |
| Reading that back | 0.73 to 1.0 s; 1.2 to 1.6 s with twice the threads and compression off | 0.8 to 1.3 s |
| 32,768 × 1, likewise, and through changes of shape | 0.71 to 1.2 s | 2 s |
| Reading that back | 0.77 to 1.1 s | 4.8 s |
| Another user's small commits meanwhile, 99th percentile | 57 to 98 ms; 70 to 132 ms beside tiles of 4 MiB | 100 ms |
| 65,536 × 10 as 512 nodes, the directory alone: locks and commits, changes of shape included | 0.48 to 0.83 s; as a batch, 0.62 to 1.2 s | 2 s |
| The same with a series for each tile, as tiles too large for packs have | 3.3 to 5.4 s | |
| Extents, with 128 ranks of 4 MiB on a node of 16 GiB | 52, 16 and 7.6 MiB | 32 MiB |

On a busy machine of the same kind, a finished field of 32,768 tiles took 210 KiB of the directory when 16 nodes wrote it. One of 65,536 tiles from 512 nodes takes 586 KiB, or 59 MiB if they share no packs.
A change of shape took the leader no more processor than a first step: 0.5 to 0.6 s at 4,096 × 10, and 1.1 to 1.3 s at 32,768 × 1.
A cold point took 2.9 to 3.4 ms there, and 3.4 to 3.8 ms among 1,024 tiles. 128 ranks of 34 to 36 MiB on a node of 64 GiB made extents of 31 MiB, and of 8.5 MiB when each wrote only 5 MiB a second.

## Jobs

These are of one machine ([raw](../bench/results/jobs.txt), which names the commits).

| `python bench/collectives.py`: 1,024 ranks on 8 nodes, in ms | Barrier | Reduction of 64 KiB | Empty step |
|---|--:|--:|--:|
| A team | 4.5, 4.5 | 13.8, 14.2 | 16.5, 17.2 |
| Aim | 20 | 20 | |

`python bench/job_faults.py` times the stencil's 30 sweeps over 4 GiB, with 256 MiB for each node. The second restart and the second drain are of `bfd071ea`, on a busy host ([raw](../bench/results/campaign-0.3.txt)).

| Fault on 8 nodes | Seconds | Undisturbed, on the nodes that remain | Ratio | Aim |
|---|--:|--:|--:|--:|
| Every node is restarted in turn | 49.4, 55.6 | 48.8, 57.0 | 1.01, 0.98 | 1.2 |
| The leader's node is drained | 51.6, 56.5 | 50.6, 35.9 | 1.02, **1.57** | 1.05 |
| The leader and another voter are killed | 46.5, 49.9 | 50.5, 48.0 | 0.92, 1.04 | 1.15 |

These ratios are rough. In the second drain the sweeps took 1.4 times as long even before the fault, and the host slowed the undisturbed run of 50.5 s.
A drain or a double kill adds about 3 s outside the recorded sweeps, part of it a sweep that is not listed.

## Views

These were measured only before release 0.2; the [same programs](#programs-against-1b35f8d7) take about as long now. The first three rows are page traces of 10,000 random loop nests, and exact. The others are single runs on one machine ([raw](../bench/results/paging.txt)), by the commands
for [orders of access](../bench/README.md#orders-of-access) and [ordinary programs](../bench/README.md#ordinary-programs).

| | Result | Aim |
|---|--:|--:|
| Bytes fetched ÷ plain LRU's, median | 1.17 | 1.25 |
| … worst; 8 nests are over the aim | **9.4** | 4 |
| Faults that wait ÷ LRU's misses, worst; 6 nests are over | **5.0** | 2 |
| Of 300 real nests, those that take over 2 s and their pages at 200 MB/s | **15** | 0 |
| A tiled stencil ÷ untiled | **1.7** | 1.5 |
| Of 61 ordinary programs: right within 20 *T* (19 are on `memmap`); within 5 *T*; killed | **56; 50**; 0 | 59; 55; 0 |
| A random point ÷ a direct read and a round trip: on 3 nodes; on 8 | 1.6; **2.6** | 2 |
| A transpose beyond memory ÷ a copy: noise; compressible | **6.1; 12** | 5 |
| The stencil on 4 × 4 tiles ÷ on slabs, compressed: depth last; first | 1.03; 1.19 | 1.5 |
| The campaign's clustering in scikit-learn ÷ Dask + Zarr | **2.0** | 0.7 |

## Views on a large node

`bench/node.c` on twelve cores of a busy AMD EPYC virtual machine, as `bench/node.py` runs it. The first two rows are medians of 12 to 16 transactions, in each of several runs. The others are single runs, by a user without privilege.

| Twelve threads sum cached floats | GB/s | Aim |
|---|--:|--:|
| 3 GiB on a node of 12 GiB: later sweeps, where plain memory gets 51 to 80 | 53 to 89 | |
| … a transaction's first sweep, which is about **0.6** of those | 31 to 57 | 0.8 of plain memory |
| 85% of a node of 16 GiB: later sweeps, where plain memory gets 40 to 87 | 84 to 97 | 0.9 of plain memory |
| … the first sweep after it was written | 40 | |

## Programs against `1b35f8d7`

Recorded in `db304b91`. Both versions ran side by side on the same four cores of a busy machine, on stand-ins of 256 MiB. CPU-seconds count the program and all nodes. One pair of runs is good to about 10%.

| | CPU-seconds ÷ `1b35f8d7`'s | Seconds, likewise |
|---|--:|--:|
| The ordinary programs on 512 MiB and three nodes: the median of the 56 that finished in time | 0.97 | 0.96 |
| 40 loop nests from seed 300000, on three nodes | 1.01 | 1.04 |
| `bench/mixed.py`, all four cases; only the nodes' CPU-seconds | 1.01 | 1.02 |

## Spilled memory

`SALTPAN_HEAP=0 SALTPAN_FAULTS=user saltpan exec --node 0 -- python bench/spills.py` on three stand-ins of 256 MiB, on four cores of a busy AMD EPYC virtual machine. Each is the range of three runs, recorded in `fc059fcc`.
[In turn with `1b35f8d7`](full-cache-reads.md#spills-are-still-dearer-to-read) on eight stand-ins, `4cc057c6` takes 0.40 of the program's CPU-s to write a spill, **1.32** to read it, 0.93 to update it and 1.04 to fork.

| | The program's CPU-seconds | In `1b35f8d7` | Seconds | In `1b35f8d7` |
|---|--:|--:|--:|--:|
| Write a spilled array of 1 GiB | 0.7–0.9 | 1.3–1.6 | 1.5–2.1 | 1.9–2.6 |
| Read it | 1.0–1.1 | 0.8–1.1 | 1.7–1.8 | 1.3–1.7 |
| Update it | 1.0–1.2 | 1.6–1.9 | 2.0–2.9 | 2.6–3.8 |
| 100 temporaries of 16 MiB | 0.4–0.5 | 1.5–2.0 | 0.6–0.7 | 1.7–2.4 |
| 20 forks, each followed by an update of 32 MiB | 1.0–1.2 | 1.0 | **2.7–2.9** | 2.2–2.5 |

## Programs that fit, MPI, and imports

The first table was measured only before release 0.2. Its raw output has the commands.

| | Result | Aim |
|---|--:|--:|
| A program that fits, with ÷ without saltpan; nine programs ([raw](../bench/results/mixed.txt); [on a busy machine](../bench/results/fits.txt), up to **1.32**) | 0.93 to 1.06 | 1.2 |
| An MPI message of 8 MiB within a machine, under `saltpan exec` ÷ without ([raw](../bench/results/mpi-messages.txt)) | **5 to 6** | 1.2 |
| Importing 200 small files ÷ the rate of one large one: one variable; four ([raw](../bench/results/transfer.txt)) | 0.96 to 1.01; 0.80 to 0.90 | 0.8 |

`python bench/import_tiles.py --memory 1GiB` imports 747 MB of netCDF-4 that does not compress into eight stand-ins, on a busy 32-core virtual machine. Each range is of three runs, recorded in `48744037`.

| Files | Seconds | The importer's CPU-s |
|---|--:|--:|
| One | 2.5 to 2.8 | 1.6 to 2.0 |
| 12 days | 2.3 to 2.7 | 2.1 to 2.7 |
| 192 tiles of 3.9 MB | 2.5 to 2.8 | 4.5 to 4.7 |
| 2,304 tiles of 0.3 MB | **8.0 to 8.6** | 23 to 26 |
| The same in 16 processes, through the command and Python (`--memory 4GiB --ways command:16 python:16`) | 4.0 to 4.6 | 25 to 30 |

## Exports, backups and the mount

`python bench/export.py` on an idle machine of 32 cores: noisy floats, through one of eight stand-ins, in MB/s with Python's start, over three runs recorded in `0359cbd3`. The disk writes and syncs 1,860 to 2,110.

| | Import | netCDF-4 | With zlib 1 | … and `--split` | Classic | Zarr | Backup |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2.7 GB, nodes of 4 GiB | 708 to 1,364 | 579 to 984 | 738 to 771 | 382 to 441 | 984 to 1,256 | 381 to 394, beside imports of 750 to 1,486 | 1,410 to 1,624 |
| 0.7 GB, nodes of 256 MiB | 468 to 524 | 495 to 530 | 256 to 288 | 226 to 235 | 590 to 664 | 229 to 251 | 566 to 654 |

The aim is 70% of an import's rate. That import is of a plain file, and **the three compressed formats miss the aim against it**. Helpers have not been timed on separate machines.

`python bench/mount.py 4GiB` on a crowded machine (a load of 86 to 107 on 32 cores), so these are floors. The rates are of two runs, and the others of one.

| | Result | Aim |
|---|--:|--:|
| `ncdump -h` of 60 TB, ms | 52 | 100 |
| One reader of data in the node's cache, GB/s | **0.26 to 0.45** | 1 |
| `cdo timmean` ÷ a cached local file: the first time; again | **4.9; 3.1** | 1.2 |

`python bench/profiles.py` on a busy machine, recorded in `20f55e35`: each of 100,000 profiles takes 5.0 to 5.8 µs by `vindex` and 21 to 37 µs by xarray. In a loop of copy calls, each of 400 takes 7,700 to 8,900 µs.

## Files in place, clones and analyses

`python bench/in_place.py kmeans` on one machine, one run each: 30 sweeps of 4 GiB in 128 zlib files, on eight stand-ins of 256 MiB.

| Seconds | Import | First sweep | 29 more |
|---|--:|--:|--:|
| In place | 1.6 | 3.2 | **28.0**, or 1.41 times the next row; the aim is 1.2 |
| Imported | 6.1 | 1.3 | 19.8 |
| Imported, and archived at 420 MiB/s | 5.9 | 3.5 | 26.7 |

xarray with Dask took 100 s, with about 11 s of writing the files. So the lead is about **2.7**, where the aim is five. Files of three times the flash take 1.5 times as long. `bench/in_place.py index` indexes 543 files a second.

| On a busy machine | Result | Aim |
|---|--:|--:|
| `bench/clones.py`: `cp` of a tiny array; of 65,536 tiles; of a million runs; of 1,000 arrays, s | 0.1; 0.4; **3.3; 3.1** | 1 |
| `bench/selections.py`: a section along longitude; along latitude; a point's series, ms | **53; 129; 56** | The files' 23; 41; 21 |
| `bench/xarray_cliffs.py`, 481 MiB on a node of 256: a monthly anomaly; resampling; a rolling mean, s | 26; 34; 19 | In RAM 4.1; 0.8; 4.9 |
| … a time mean with Dask; a rechunk; `groupby_bins` | 1.2; 21; stopped at 40 | In RAM 0.5; 0.8; 5.2 |

## Repair and drains

`sudo python bench/repair.py`, with ten stand-ins on a busy machine. The three runs are of `abc56c0c` on two cores ([raw](../bench/results/repair-and-slow-nodes.txt)), and the single ones were recorded in `2499689b`.

| | Options | Result | Aim |
|---|---|--:|--:|
| A drain's share of its node's link | `--fault drain --link 500 --mib 1500` | 86, 81, 92% | 70% |
| … bytes sent for each that the node held; a repair sends 6.1 | | **1.14**, 1.00, 1.00 | 1.1 |
| An idle pool's repair: its share of all nine links | `--link 200 --mib 1500` | **62, 61, 56%** | 70% |
| … of the busiest | | 75, 75, 68% | |
| Both on faster links | `--link 500 --mib 3000` | **61%**; 75% | 70% |
| The 99th percentile of commits; of reads, beside repair ÷ quiet | `--load` | 1.1; 1.2 | 2 |
| … where all ten nodes share two cores | `--load --mib 1500` | 1.9, **3.4**, 1.6; **2.6, 2.7**, 2.0 | 2 |
| … where one shard takes 4 ms on the wire | `--load --link 2000` | **3.1; 3.0** | 2 |

## Slow nodes

`sudo python bench/slow_node.py HARM`: eight stand-ins and four ranks that meet at a barrier, on a 32-core AMD EPYC virtual machine beside other work. One holder is harmed. The three runs are of `abc56c0c` on two cores, with `--seconds 5 --slab-mib 8`
([raw](../bench/results/repair-and-slow-nodes.txt)). The others are single runs with slabs of 24 MiB, recorded in `173b9299`.

| Harm | Sweeps from 5 s later ÷ those before (aim: 1.2) | Avoided |
|---|--:|---|
| `none`, three runs | 1.10, 0.98, 0.93 | Nobody |
| `narrow-link:10`, in Mbit/s, likewise | 0.88, 1.00, 1.04 | Yes |
| `narrow-link:100`, likewise | 1.04, 0.89, 0.88 | Yes |
| `slow-disk:10`, in ms, likewise | 1.05, 1.16, 1.01 | For a time |
| `lost-packets:3`; `lost-packets:1` | 0.90; 1.09 | Yes; no |
| `stutter:40`: stopped for 40 ms in every 50; `stutter:15` | 1.00; 0.99 | Yes; for a time |
| `slow-disk:300`; `slow-disk:30`; `slow-disk:10` | 1.02; 0.95; **1.27** | Yes; yes; no |
| `none`, with a rank on every node; the same with `--link 1000` | 1.04; 0.96 | Nobody, and no trial was sent |

## A day at the institute

`sudo saltpan bench site --quiet 40 --alone 2` at `a1731d47`: [forty users](../bench/README.md#a-day-at-the-institute) on twenty stand-ins of 512 MiB, on eight cores of a busy 32-core machine. One run.
All 151 jobs finished, and no answer was wrong. Jobs finished an hour were 1,868 when quiet and 1,850 through the faults, which cost 3% of the work; the aim is under a fifth.

| | Alone | With all users | Through the faults |
|---|--:|--:|--:|
| Stencil, s | 3.3 | 40.7 | 44.0 |
| K-means, s | 3.6 | 30.8 | 34.2 |
| Density scan, s | 1.9 | 22.6 | 21.3 |
| Import, s | 1.5 | 8.4 | 8.1 |
| A notebook's cell, 99th percentile, ms | 29 | 1,031 | 1,104 |

The drain took 60 s. Protection was back 4 s after the rack's 20 s outage, and 94 s after two nodes were destroyed, with 2 GiB under-protected. That commit gave repair no share of a busy pool.

The cores were saturated, so other jobs used the time that a stalled one left, and the cost reads low. The six-user day of that page, with all its faults within 21 s, lost 34% at `5d41c3a5`.
The [journal](site-day.md) has the other runs.

## Under faults

The [checkers](../tests/README.md#the-history-checker) recorded clients of `33f8f9f9` while nodes were killed, paused, cut off and brought back with old or empty disks.
A model that wrote none of the code ran them, side by side on eight cores of one crowded machine ([every run and its command](../bench/results/record-check.txt)).
Within the promised losses, no byte was wrong or lost, but **the aim of no violation is missed.**

| Record | Minutes | Checked | Violations |
|---|--:|---|---|
| Transactions, batches and views | 12 | 26,321 commits, 79,022 reads | None. The longest stall was 2.5 s. |
| Groups, snapshots and restarts | 11 | 127 faults | None |
| A job, and two mounts | 11 | 411 steps, 61 restarts, 2,871 reads | **1**: during a partial partition, the job used up `--max-restarts` and exited. Run again, it ended right. |
| Three drives a node, which fail | 11 | 85 faults | None |
| Crossing writes | 2 | 2,666 commits, 2,413 reads | None |
| Three of 16 nodes wiped, once all stripes are 12+3 | 3 | 9 times, 1,249 reads | None |
| The same, as soon as the pool is `healthy` | 7 | 15 times | Beyond the promise. **Both runs lost bytes**, while some stripes were narrower, and `status` said so. |

On eight virtual machines at `23ab0c39`, [the history checker](../tests/README.md#the-history-checker) recorded 32,134 commits through 35 power cuts, 14 of them of all the machines, and found no violation
([raw](../bench/results/separate-machines-0.4.txt)). Those cuts keep direct writes and tear no block.
Reads have no time bound: with 256 ranks at `abc56c0c`, one of a finely cut array took 29 s on an unharmed node.

Random faults find few of the bugs: most were found by models that read the code, or tried it as scientists and hostile users, and every such trial found some.
So expect more than the [known issues](../README.md#known-issues).


The site has 512 nodes, each with 192 GB, 64 to 128 cores with a rank on each, 100 Gbit/s and NVMe. The plan assumes flash that writes 3 GB/s, and data
that does not compress, kept by erasure coding as [12+3](../docs/design.md#layouts). A node's share is 117 GB. saltpan has not run on such hardware, so each figure is
marked measured, simulated or extrapolated. One in **bold** misses its aim.

## The capacity plan

| | | |
|---|---|---|
| A step of 32,768 ranks | [Commits within 2 s](#measured-on-512-nodes) | measured |
| A step of 65,536 ranks and ten variables | [1 to 8 s to begin and end](#measured-on-512-nodes), by its size | measured |
| A saved sweep of 60 TB | [About a minute](#time-for-a-sweep), set by the flash | extrapolated |
| Flash to buy for each node | [1 TB](#flash) | extrapolated |
| The next bottleneck | [The directory's one leader](#the-next-bottleneck) | measured |

## Measured on 512 nodes

[`bench.separate`](../bench/README.md#the-experiments) at `92c2f1a8`, one run each ([raw](../bench/results/separate-machines-0.4.txt)). 64 virtual machines of 8 AMD EPYC cores had eight nodes each, and five more a voter each.
Traffic went through tunnels that use the nodes' cores, and processors vary. No answer was wrong.

| `bench/ranks.c`, seconds for each step | Begin and end (aim: 1) | Write | Read back |
|---|---|---|---|
| 65,536 ranks × 10 variables, pieces of 1 KiB | **1.0 to 2.1** | 0.9 | 0.8 to 2.5 |
| … of 16 KiB | **3.1 to 5.4** | 2.6 to 2.8 | 1.9 to 4.5 |
| … as one batch | **5.8, 8.4** | 3.0, 3.9 | 1.6, 2.2 |
| 32,768 × 1, of 16 KiB, at `abc56c0c` ([raw](../bench/results/separate-machines-0.3.txt); aim: 2) | 0.8 to 1.8 | 0.2 to 0.5 | 0.7 to 1.0 |

| | Result | Aim |
|---|--:|--:|
| `bench directory`: lookups a second beside 5,400 commits, in one version; across versions | **376,000; 289,000** | 5,000,000; the site needs 500,000 |
| … small commits a second | **16,000** | 50,000 |
| `bench storm`: 1,000 writers of 200 MiB on nodes of 1 GiB: the slowest end call, s | **2.3** | 2 |
| … with the leader and a voter killed in mid-write | **4.8** | 4 |
| … from the first store to the last end, in each case | 27; 30 | |
| [`bench/terabytes.py --sample`](../bench/README.md#terabytes-and-repair): 60 TB of stamped constants: written; swept, s | 184; 188 | |
| … protected again after a power cut of all; after two machines are killed, with a grace of 20 s | 49; 25 | |

After the steps and the 60 TB, `status` named 6 to 20 nodes as slow, with no fault made. Some of those machines really were. The site's day, and sweeps and repair of real data in stripes of 12+3, have not run at this size.

## Time for a sweep

The campaign's stencil was measured on eight such machines, with a node on each and stripes of 6+2: `saltpan bench rank stencil --sweeps 4`, in turn with 0.2. Every answer was right.
The limit is `saltpan bench wire --each`, plain TCP that sends the same bytes evenly. Through the tunnels it varied from 166 to 396 MB/s a node, so the ratio is given both ways.

| Node, field, compression | `abc56c0c`, s | `1b35f8d7`, s | ÷ TCP's time just after each run | Median ÷ TCP's median (aim: 1.15) |
|---|---|---|---|--:|
| 12 GiB, 8 GiB, off | 15.4, 20.8, 16.5 | 22.6, 19.3, 25.6 | 0.75, 1.45, 1.03 | 0.96 |
| … on | 8.7, 12.4, 12.8 | 16.6, 15.2, 11.7 | 0.82, 0.78, 1.52 | **1.37** |
| 256 MiB, 4 GiB, off | 12.1, 10.2, 9.9 | 10.5, 10.1, 9.1 | 1.37, 1.07, 0.95 | **1.22** |
| … on | 5.7, 5.7, 5.4 | 6.7, 7.4, 7.1 | 1.32, 1.27, 1.34 | **1.28** |

| A saved sweep of 60 TB, for each node (extrapolated) | Work | Seconds |
|---|---|--:|
| Network, at 70% of its rate | 146 GB; 263 if the field is not cached | 17; 30 |
| A third of 64 cores, at the [measured cost of an update](#writes-on-a-large-node) | 410 CPU-s | 20 |
| Flash | 146 GB | 49 |

Thirty saved sweeps then take about 25 minutes, plus any arithmetic that does not overlap. Data that compresses shortens that.
This assumes a link over 25 times as fast as in those runs. At their best rate, 328 MB/s a node, a saved sweep would take over seven minutes.

## Flash

| For each node (extrapolated) | 12+3 | 6+2 |
|---|--:|--:|
| The dataset | 146 GB | 156 GB |
| A job that keeps two fields and writes a third | 440 GB | 470 GB |
| Written in 30 saved sweeps | 4.4 TB | 4.7 TB |

Shards get nine tenths of the file system, and users may fill 88% of that, so 440 GB needs 560 GB. Each snapshot or long reader keeps what has been
overwritten since. Mind the wear: one such job is over four fills of a 1 TB drive, or eight where the network is so slow that writers also cache their
stripes. `saltpan wear` counts it. Scratch arrays keep one copy.

## The directory

Use five or six [directory-only nodes](../docs/runbook.md#roles), which give it half of their memory. Otherwise it has a quarter of the smallest node's.
It holds 32 bytes for each stripe, about 800 for each separate small write until it is compacted, 2.5 KB an array, 0.6 KB for each snapshot of it, and three times the attributes of both (measured).
60 TB in stripes of 60 MiB take 32 MiB for each version that is kept. A rank on every core [makes smaller stripes](#a-rank-on-every-core), which take up to eight times that (extrapolated).

## Losses

12+3 needs fifteen failure domains of about one size. With fewer, stripes are 6+2, and with under eight they are narrower still and take more flash. Extents under 3 MiB keep two parities.

| Nodes of 512 that die together: the chance that data is destroyed (simulated) | 12+3 | 6+2 |
|---|--:|--:|
| Two | 0 | 0 |
| Three | 0 | 0.064 to 0.096% |
| Five | 0.033% | 0.64% |

200 drains, losses, returns and new nodes leave the chance for three as it is (simulated). Doubling the pool or changing failure domains raises it, until the old data has been rewritten.

Repair reads twelve bytes for each that was lost, so 1.8 TB for a node's share. If four nodes do that work at [60% of their links](#repair-and-drains), it takes a minute,
or 22 minutes at the virtual machines' best rate (extrapolated). It has not been timed at that size.
Repair begins after [a grace](../docs/runbook.md#settings) of ten minutes, and takes a fifth to a third of the bandwidth while programs are busy. Neither limit applies to data that has no loss to spare.

## The directory as the next bottleneck

It is the directory's one leader, through which every node's locks and commits pass. For bytes, the limit is the flash. These are single runs on one machine of 32 AMD EPYC cores,
with [these commands](../bench/README.md#a-rank-on-every-core). Every rank updates a tile of ten variables, and declares a halo.

| Seconds | Begin and end | Read back | The leader's thread |
|---|--:|--:|--:|
| 65,536 real ranks on 32 nodes of 8 GiB, with tiles of 1 KiB | 2.3 to 3.3 | 3.3 to 3.4 | 2.0 to 2.2 |
| The same from 512 nodes, replayed through voters with syncs of 15 ms | 0.8 | 0.06 | 0.5 |
| 320,000 from 2,500 nodes, likewise | 2.5 to 4.1 | 0.3 | 2.1 to 2.7 |
| … in the second step, which first overwrites the arrays | 4.5 to 8.0 | 0.3 | 4.2 to 5.0 |
| Applying a barrier that rewrites 60 TB in extents of 8 MiB | | | 3.6 to 4.0 |

[1,400 nodes have run](#many-nodes-and-many-arrays) with little load, as processes of one machine. 2,500 have only been simulated.
