# What a stored byte waits for

**Problem.** Ranks [waited for the outbox](where-the-time-goes.md) for half of the stencil, with half the cores idle and the disk at 2.0 GB/s of its 5.6. I took that for a pipeline that is too shallow
and makes too many passes. The aims, against `668aae01`, were 0.65 for the campaign, 0.75 with compression off, 0.7 on nodes of 1 GiB, and 0.5 for a large node's processor time.

**The write path gives almost none of that.** One change was kept, which saves a third of the syncs. What the stencil has gained comes from the codec and from the way that blocks are read.

## Method

Two runs of the campaign differ by more than any of these changes. So the switches lay in a shared page and changed **from sweep to sweep**, in a shuffled order, and each sweep was divided by the median of its neighbours.
That leaves about 3% of noise in time and 1% in processor time. It does not show a cost that comes a sweep later, such as the reads that a smaller cache causes.

The *quiet* machine had 32 virtual cores of an AMD EPYC without AVX-512, and its host took 1 to 3 CPU-s in a run. The *busy* one had AVX-512, and a load of 150 to 230.
Both had the Rice code, and an early form of the new read path. Stripes were not cached. Every answer was right. [Raw](../bench/results/write-path-switches.txt).

## Two stencils in one

| On the quiet machine | Sweeps 2 to 14 | Later sweeps |
|---|--:|--:|
| Seconds for a sweep | 1.2 to 3.7 | 0.8 to 1.0 |
| GB written in each, about | 2.8 falling to 2.1 | 1.8 |
| Three versions, GB, about | 8.5 falling to 6.3 | 5.4 |
| What limits it | The virtual disk stalls | Memory traffic, and with it the disk |

**Early sweeps.** The disk serves one request at a time: 99% complete in the order of their issue. Its stalls end when three versions fall below about 6.3 GB. I suspected that freed space was reused late. It is not:
the files took 3.6 GiB after the load, and stopped at 9.2, with up to 0.5 allocated ahead. In a trace of a field of 2 GiB, the last three sweeps touched 2.9 GiB, which is within a few per cent of three versions.
Discarding the dead version was not tried. It should save nothing, since that version is overwritten within a sweep anyway.

**Late sweeps.** 20 of 32 cores are busy, and the disk is 87% busy at 2.4 GB/s. That is what it gives [beside threads that copy](holder-limits.md#why-the-bare-disk-seemed-twice-as-fast).
Passes over memory for each byte of the field, counted from the code, for a field that shrinks to 0.31:

| Step | Passes |
|---|--:|
| Decode; the rank reads that | 2.3; 1 |
| Clear the slot; the rank writes it; encode | 2; 2; 1 |
| Frames to staging, to the extent, and to the cache | 1.9 |
| Parity; seal, socket and open | 0.6; 1.6 |
| The disk's own copies; reading back a quarter | 1.0; 0.7 |
| **All** | **14** |

That is 60 GB a sweep. The machine copies 39 GB/s, which is 78 of traffic, so **the roofline of this design is 0.77 s, and it takes 0.8 to 1.0**. Only 4 passes lie between the frames and the disk.

## The outbox, by Little's law

Over twelve sweeps of the old code, on a machine like the quiet one but with a busy host, an extent was placed in 95 to 130 ms. A shard waited 10 ms for credit, travelled for 5, and spent 65 to 95 with the disk. The rest was the wait for the slowest of eight.
So the stay is the disk's queue, and a larger outbox only lengthens that: on the quiet machine the queue went from 24 requests to 54, and the sweep took as long.

## Each change by itself

Medians of ten sweeps on the quiet machine, in per cent of their neighbours.

| Change | Time | Nodes' processor time | Outcome |
|---|--:|--:|---|
| None | 104, 101 | 101, 100 | The first figure belongs to the next five rows, and the second to the rest. |
| An outbox of four extents, not three | 100 | 99 | No gain beyond the noise, and it takes 8 MiB from the cache. |
| Six extents, with twice the inbox and stores, and a disk queue of 6 | 100 | 101 | Likewise. |
| Twice the inbox, and that queue | 104 | 101 | No gain. |
| Shards of 2 MiB | 95 | 98 | Not kept. Its 24 MiB would cost a stand-in about 8% more disk traffic, and [real links](full-wire.md) prefer small shards. |
| No syncs or table pages, which is unsafe | 96 | 96 | The bound for the change below. |
| Twice the stores under way | 96 | 101 | Within the noise. |
| No round trip for credit, which is unsafe | 102 | 102 | No gain. |
| Staging written through the cache | 104 | 100 | No gain. |
| Write views not cleared, which is wrong | 98 | 97 | The bound for clearing past the cache. The ranks' processor time fell from 5.0 s to 4.2. |
| `ring`'s AES-GCM, for its wide instructions | 100 | 100 | **A wrong guess.** The cipher is 13% of such a node, and I expected to halve that. I did not check that the machine offers those instructions. |

### Kept: shards share a sync

A flush started as soon as one shard was written. It now waits for those that are already on their way to its slab, until it has 6 MiB or 25 ms have passed. A lone shard, a small one and one of 6 MiB wait for nothing.
Four sweeps of 2 GiB on the busy machine, in turn:

| | Syncs for 6,418 shards | A shard is stored in, ms | An extent is placed in, ms | Stencil, s |
|---|--:|--:|--:|--:|
| Before | 3,218, 3,218 | 24, 22 | 60, 56 | 4.39, 4.27 |
| After | 2,180, 2,218 | 26, 23 | 59, 59 | 4.36, 4.25 |

By the bound above that is worth 2 to 3% of a late sweep. **It was not timed on the quiet machine.** An [earlier trial](holder-limits.md#the-disk) with a fixed wait showed no gain in time, and delayed lone shards too.

### Tried on the busy machine alone

Clearing slots past the cache, writing the cached copy past it, and six records to a system call each moved the processor time by 1% or less. The first might gain on the other processor, where clearing is slow.
It could also harm a lone writer, whose slots stay in the cache, so it was not kept. The first two and the cipher are in [a patch](../bench/results/write-path-variants.patch).

## Encoding on the rank's own core

`crates/saltpan-codec/examples/encode_placement.rs` clears, writes and encodes blocks with nothing of the pool. Eight ranks on the busy machine, in turn:

| Done by | CPU-s for each GB |
|---|--:|
| Three threads, through eight slots, as now | 0.19, 0.16, 0.15 |
| The rank's thread, in one slot | 0.14, 0.12, 0.11 |

That saves 0.04, or 2% of the 2.1 that nodes and ranks take there. Where memory is the limit it could remove 5 passes of 14, so it is the one large step left.
It needs the faulting thread to serve its own faults, a window of one or two blocks, and a node that checks a program's frames. It was not built.

## A large node

`python bench/node.py --mib 1024 --memory 4GiB --set shard_size=8MiB --phases write --shapes procs --width 12 --profile DIR` took 2.1 CPU-s for each GB of noise on the busy machine, and 1.4 for floats. The nodes' profile, for noise:

| Sockets | tmpfs | Cipher | New buffers' pages | Copies | Checksums | Parity | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 22% | 17% | 16% | 7% | 6% | 5% | 4% | 23% |

Each pass runs at the rate at which one core moves memory. Fusing checksums with opening, and parity with sealing, could save 7% at most. The aim of 1.65 on the slower processor lies below the 1.8 that
[the bare passes](holder-limits.md#the-passes-alone) take there, so it needs a wire without copies, which loopback cannot show.

With compression off, and on nodes of 1 GiB, nothing was timed anew. The first writes 17 GB round and round, far into the disk's stalls, and only fewer bytes would help it.
