# What stops the holders: the passes themselves, and the disk

**Problem.** On 12 idle cores the holders took 1.8 to 2.0 CPU-s for each GB written, and the aim for a whole write was 0.4 of `1b35f8d7`'s 5.3. A cold read was to take 0.35 of its old cost.
With compression off, the campaign was to take half its time. I suspected wake-ups, hand-offs between threads, socket buffers and syncs. **None of them matters much, and all three aims are missed.**
The [results](results-before-0.4.md#holders-cold-reads-and-the-disk) have the present figures.

## The passes alone

`crates/saltpan-net/examples/bare_passes.rs` has six pairs of plain threads seal, send, open, checksum and store shards of 1 MiB, with nothing of the pool. CPU-s for each GB of shards, on 12 cores of an idle virtual AMD EPYC, twice:

| File | Write: sender; holder | Read: receiver; holder |
|---|---|---|
| On tmpfs | 0.74, 0.62; 0.88, 0.84 | 0.51, 0.47; 0.81, 0.71 |
| On the disk | 0.68, 0.66; 1.16, 1.21 | 0.51, 0.44; 0.84, 0.71 |

A written GB is 1.17 GB on the wire, so these passes take **1.8** of the 2.1 that the aim allows, before the program, its copy and the parity. A read's take **1.25** for remote bytes, where the aim allows 1.2 for everything.
The counts of 1.3 and 1.0 that led to the aims were too low in two ways:

- Sealing takes 0.11 in the processor's cache, but 0.20 from memory, and opening into memory 0.14.
- This kernel clears every page that it allocates, also those into which `send` is about to copy. In a profile of the pool that was 0.24 for each GB written, where the copy was 0.04.

The program is a comparison and not a proof: it does not set `SO_RCVLOWAT`, and on the disk, where its holders wait, it costs more than on tmpfs.

## The wire: tried on bare threads

Each is a pair's CPU-s for each GB, on a busy machine, against the plain form in the same series.

| Option | Plain | With it | Outcome |
|---|--:|--:|---|
| Socket buffers of 256 KiB, so that the kernel's pages stay in the cache | 1.10, 1.13 | 0.71, 0.66 | I took this for the cure. In the pool it lost: a node has dozens of connections, so the pages leave the cache anyway, and each wakes more often. |
| `vmsplice` from a ring of 2 MiB, so that the kernel allocates no pages | 1.10, 1.13 | 0.74, 0.79 | A ring for each connection would not stay in the cache. |
| … from a ring of 32 MiB, which is like a node's bytes in flight; medians of five | 1.03 | 0.86 | Not built. The best runs were equal, at 0.76. It needs a pipe for each connection, and word from the peer before a page is reused. |
| `sendfile` from a memfd, likewise | 1.03 | 1.13 to 1.44 | Worse. |
| AES-128 | 1.10, 1.13 | 0.99, 1.02 | Not worth a weaker cipher. |
| Prefetching the next record before sealing; sealing alone, twice | 0.20, 0.21 | 0.17 to 0.22 | No steady gain, also with prefetches between pieces of 1.5 to 6 KiB (0.15 to 0.20). |

`MSG_ZEROCOPY` copies on loopback, so one machine cannot show its gain. It is the next thing to try on real links.

## The pool, one change at a time

Twelve processes write and read 1 GiB of noise, on the idle machine. CPU-s for each GB of the node and the holders together, in two runs. Large nodes have 2 GiB, shards of 8 MiB and flash on tmpfs; stand-ins use the disk.

| | Large: write | read | Stand-ins: write | read |
|---|---|---|---|---|
| **As kept** | 3.26, 2.95 | 2.95, 2.44 | 3.34, 3.04 | 2.11, 2.07 |
| Without the sharing of syncs, below | | | 3.48, 3.12 | 2.19, 2.07 |
| A staging buffer for each thread | 3.33, 3.01 | 2.84, 2.59 | 3.21, 3.16 | 2.10, 2.02 |
| Waking a reader for 2 MiB, not 512 KiB | 3.13, 3.36 | 2.60, 2.58 | 3.20, 3.16 | 2.12, 2.04 |
| A new connection at eight calls, not two | 3.23, 3.06 | 2.57, 2.45 | 3.29, 3.31 | 2.16, 2.15 |
| Four records to a system call, not two | 3.26, 3.15 | 2.66, 2.56 | 3.14, 3.15 | 2.06, 2.11 |
| Reno, not BBR | 3.36, 3.30 | 2.53, 2.56 | 3.26, 3.18 | 2.18, 2.17 |
| Receive buffers of 512 KiB | 3.38, 3.41 | 2.67, 2.88 | | |
| mimalloc on every thread | 3.24, 3.16 | 2.60, 2.56 | | |
| Four data threads for 12, or two for four | 3.00, 2.97 | 2.53, 2.47 | 2.98, 3.10 | 1.99, 1.94 |
| Whole blocks read through io_uring | | | 3.23, 3.13 | 2.06, 2.08 |
| No round trip for credit, which is unsafe | | | 2.96, 3.06 | 2.06, 2.14 |

Nothing stands clear of the noise. Wake-ups can be counted: io_uring took a stand-in's from 8.6 to 6.4 for each MiB read, and dropping the credit from 17.2 to 15.5 for each MiB written, and neither showed in the time.
Fewer threads saved up to 6%, but stand-ins then read 15% more slowly.

Kept without a gain that could be timed, since each only removes work: a block's nested futures are pinned instead of moved (a read of 1 MiB of floats made 246 KB of such copies),
choosing a connection takes no locks (0.02 in a profile), and `SO_RCVLOWAT` is set only before a wait (0.01).

## A full cache now costs more than in `1b35f8d7`

Twelve readers on idle cores take 1.14 (noise) and 1.21 (floats) of the old processor time when their node's cache is full, and read floats at 4.0 GB/s against 4.9. Four readers on busy cores had given 0.82 and 0.75.
The old code gained a third from reusing its slots, and the new gains nothing, so I suspect the reuse of slots on huge pages. [It was later traced](full-cache-reads.md) to that.

## Reads that still pass through a buffer

- **Local shards.** All copies on the reading node, these included, were 0.02 to 0.04 in its profile. A disk's read cannot be withdrawn as a [loan to the network](reads-in-place.md) can, so a slow disk would keep the slot. Programs could also see its bytes before their checksums had passed.
- **Compressed frames** are opened into a buffer and decoded from there, 0.10 and 0.16. There is no copy to save: a record must be authenticated whole before it is decoded.

Holders could also open, checksum and write a large shard piece by piece, while it is in the cache. The bare passes do that, and the kernels' rates put the gain near 0.15. It was not built.

## The disk

The stencil of `saltpan bench campaign --field 2GiB --sweeps 4 --set compress=false`, on the idle machine, twice:

| | Syncs for each shard | Wait for credit, ms | Seconds |
|---|--:|--:|--:|
| Before | 0.35, 0.36 | 19, 19 | 6.3, 5.8 |
| **Credit returns after the write, not the sync, and shards that come together share a slab** | 0.22, 0.24 | 11, 9 | 6.4, 5.9 |
| Also, a sync waits up to 20 ms for 4 MiB of shards | 0.23, 0.21 | 6, 7 | 5.8, 6.7 |
| … up to 100 ms for 16 MiB | 0.14, 0.14 | 13, 15 | 5.6, 6.0 |

Every run wrote 11.5 GB and read 4.7, which is 2.7 GB/s, with [the disk busy throughout](campaign-bytes.md). Its one queue serves reads and writes alike, so writes alone seem slower than it is.
The second row was kept for its 12% fewer wake-ups. The waits were not, since they only add latency.

The files took 8.1 GiB, where three versions at 4/3 are 8.0. So replaced shards are freed and their space is overwritten in time, and there is no slack to win.
Three versions are needed: the sweep reads one, and must keep the one that it replaces until it has committed the third.

The full campaign's 16 GiB are more than this disk sustains its rate over: it stalls past 12 GiB, also when it only overwrites. Punching freed space was not tried.

The campaign with compression off had seemed 8 to 26% slower than `1b35f8d7`. Its work is not greater: three sweeps of 1.5 GiB wrote 6.5 GB in both, and read 1.1 GB against 1.5.

### Why the bare disk seemed twice as fast

It gives 5 GB/s only while the machine does nothing else. GB/s of 32 plain threads, with five writes of 1 MiB to two reads over 6 GiB, three times for 0.7 s each:

| Bare disk | First series | Second, which began in a stall |
|---|---|---|
| The same few buffers, no syncs | 5.0, 5.2, 4.9 | 0.3, 3.3, 5.3 |
| Buffers all over 1 GiB | 4.2, 5.1, 4.9 | 0.8, 1.8, 4.6 |
| … each filled just before it is written | 4.8, 4.6, 4.5 | 2.7, 4.2, 4.5 |
| … on small pages instead, which the pool avoids | 2.4, 2.5, 2.5 | 2.2, 2.0, 2.4 |
| A page more in each, as for checksums | 5.2, 5.4, 5.0 | 1.7, 3.6, 4.3 |
| A table page and a sync for every fourth | 4.9, 5.3, 4.9 | 2.5, 4.2, 5.2 |
| Beside ten processes that copy memory | 3.7, 3.3, 3.4 | 2.9, 3.8, 2.7 |
| Fresh buffers, the page and the syncs together | 3.8, 4.2, 4.1 | 3.2, 3.4, 3.9 |
| **… and beside those ten processes** | **2.8, 3.3, 3.1** | **2.8, 2.8, 3.0** |

So the pool's 2.7 is nine tenths of what this disk gives beside such work. A virtual disk is probably a thread of the host that copies memory, and so competes with the job. The ten processes only stand for the campaign's load, and may be heavier.

A trace of three sweeps of 1 GiB on a busy machine shows what else the pool asks of it, for 4.3 GB of shards:

| Requests | Of shards | Of the directory's log |
|---|--:|--:|
| Large writes | 6,500 | |
| Writes of one page | 4,900 | 3,300 |
| The file system's own blocks (ext4 without a journal) | 5,800 | 3,000 |
| Flushes | 4,000 | 3,300 |

So the directory syncs almost as often as the shards do, and the trials above left that alone.
