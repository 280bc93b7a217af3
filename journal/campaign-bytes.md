# The campaign waits for the disk

**Problem.** Work on the [writer's passes](write-copies.md) left the campaign [where it was](timed-together.md): about 14 s for six sweeps on stand-ins. The aim was 0.6 of that.
**It is missed, at 0.91.** With compression off the disk rules the aim out. Compressed it does not, and [half of the time is not explained](#against-the-bare-disk).

## What a rank waits for

Four sweeps on a virtual machine with 32 cores that ran nothing else, in the two runs during which its host took under a second of processor time from it:

| During the stencil | Compressed | Compression off |
|---|--:|--:|
| The disk is busy; requests in its queue | 97%; 34 | 99%; 27 |
| A rank's stores wait for the outbox | 70% | 91% |
| An extent is placed in, ms | 108 | 218 |
| A shard waits for credit; is stored in, ms | 38; 41 | 67; 73 |
| Cores that are busy | 10 | 5 |

So the outbox of three extents is only where the wait shows. The disk has one queue, and reads and writes share one limit. Over 8 GiB the bare disk gave 2.4 GB/s for the stencil's mix with a sync for each shard,
2.7 without, and 3.0 for reads, though its host was busy then. I concluded that only fewer bytes could help. Six compressed sweeps move 33.7 GB: 17.6 written, 8.7 read by the stencil, and 7.3 by the analyses. The field shrinks only 2.0 times in those early sweeps.

These gained nothing that could be told from the host's noise, in one run each: twice the outbox with three times the inbox and the disk's depth, two data threads, and shards of 4 MiB.
Nor did leaving out every sync and table page do more than take 15.8 s to 13.2, where another run with them took 12.7. I had expected wake-ups and the shallow outbox to matter.

## Fewer reads

Each MiB of a stand-in that holds compressed copies saves 8 MiB of reads in every sweep. A node's mean MiB, and the pool's reads in six sweeps, one run each:

| | Copies: stencil; analyses | Whole blocks | Buffers | GB read: stencil; analyses |
|---|--:|--:|--:|--:|
| Before | | | | 8.7; 7.3 |
| Strided reads look in the cache; [growth is granted](granted-growth.md) | 101; 138 | 33; 40 | 41; 7 | 9.0; 7.1 |
| **Half the read-ahead, half the reserve, and a peak that fades sooner** | 116; 157 | 20; 28 | 42; 7 | 8.0; 6.2 |
| Half the read-ahead, a reserve of 3, two stores, and an outbox of two extents | 133; 159 | 19; 25 | 29; 6 | 7.2; 6.3 |

- **Boxes and strided ranges never used the cache.** They have keys of their own, so the sections read 2.1 GB from flash even on nodes that had the whole field in memory. A block that lies in one extent
  has a key that follows from any of its bytes, so a read now tries that key first, with no look at the map. Three such reads of a cached array of 128 MiB took 18, 14 and 19 ms, against 117, 227 and 35.
  On one stand-in the analyses read 0.86 GB against 0.99. Blocks in several extents, and data that was written in tiles, still come from flash.
- **Read-ahead is halved only while the cache is crowded and several programs stream.** It has not been tried over a real network.
- **The cache made way for the peak of all other memory, with a half-life of 1 s.** The analyses last 3 s, and so paid for the stencil's buffers throughout. Memory that is asked for now fades in a second for each GiB of the node.
- The last row was not kept. Its ranks could not fill one extent while another is sent, which costs nothing only where eight nodes share a disk.
- Not built: copies in the slack of 32 MiB, as pages that the kernel may drop (`MADV_FREE`). It could save a tenth of a stand-in's bytes, but the slack of a real node is 3% of it.

## Fewer writes

Eight nodes cannot survive two losses with less than 4/3. That leaves the codec. Bits for each value of a model of the field after three sweeps, worked out in NumPy:

| | Temperature | Salinity |
|---|--:|--:|
| As it is: differences both ways, packed by 32 | 19.1 | 13.2 |
| Nine neighbours with least-squares weights, less the mean profile | 19.0 | 12.5 |
| Differences, with an ideal coder for Gaussian residues | 18.3 | 12.3 |
| Both | 18.0 | 11.7 |

The field is mostly noise, so a far slower codec would save 8%. It was not built.

## Against the bare disk

`bench/campaign_limit.py` moves a campaign's bytes straight after it, over as much space. With a quiet host ([raw](../bench/results/campaign-limit.txt)):

| Six sweeps, s | `1b35f8d7` | Now | Bare disk | The aim |
|---|--:|--:|--:|--:|
| Compression off, one run | 39.8 | 40.1 | 33.6 | 19.9 |
| Compressed: the stencil | 9.9 | 9.1 | 4.8 | |
| … the analyses | 3.8 | 3.3 | 1.3 | |
| … both | 13.6 | 12.4 | 6.2 | 8.2 |
| On nodes of 1 GiB: the stencil; the analyses | 7.5; 1.6 | 7.1; 1.2 | | 5.4 for both |

Reads fell by a sixth, all bytes by 9%, and the time by as much. **But my conclusion was wrong for the compressed run:** here the bare disk moves 5.3 GB/s, and the pool gets 2.8 from it while its ranks wait for the outbox half of the time.
On nodes of 1 GiB, which only write, it gets 2.5. The pool's transfers differ from the bare ones in four ways:

- They have syncs and table pages, which took the bare disk from 5.8 to 4.0 [earlier](write-copies.md#flash-at-the-disks-rate).
- They run beside busy cores, which took it on to 3.6. The device is probably a thread of the host that copies.
- Their buffers are many, and were last written by other cores. The bare run sends the same 32 MiB again and again.
- Their reads are of 0.44 MiB, not 1.

On a machine whose cores were all busy, bare writes got 2.5 GB/s, and 1.8 with a sync and a table page for each (medians of seven, in turn). Cold buffers changed neither.
So the first two are the likely causes. The next step is to add the four to the bare run one at a time, on a quiet host, and to repeat the trials of depth and syncs there.
