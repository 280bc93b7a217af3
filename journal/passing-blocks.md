# Blocks that are decoded only while they are mapped

**Problem.** [The campaign's ranks](where-the-time-goes.md) waited for pages 74% of the stencil, and a rank's pager took 8.9 CPU-s where its arithmetic took 2.7. K-means took 0.28 s a sweep
with nearly all of its field in the cache, against 0.12 when the field fits as it is.

## What a read block cost

A profile of five sweeps on a crowded AMD EPYC virtual machine, in CPU-s:

| | In all | Page tables and new pages | Wake-ups | Bytes: codec, cipher, checksums, copies | The rest |
|---|--:|--:|--:|--:|--:|
| The pagers | 25.2 | 12.1 | 2.8 | 0.8 | 9.5 |
| The nodes' data threads | 72.6 | 7.6 | 10.8 | 23.9, with TCP | 30.3 |

The rest is flat: no function in it has 1%. It is paid for each event, not for each byte, mostly on a core whose caches have gone cold.

A small C program gave the cost of showing a MiB of shared memory and taking it away again, in µs:

| | Mapping | Filling the page tables | Unmapping |
|---|--:|--:|--:|
| Small pages | 9 | 133 | 34 |
| Half of a huge page | 8 | 57 | 12 |
| A whole huge page | 3.5 | 1.8 | 3.4 |

A stand-in's cache had only small pages, since [pairs fell apart in it](huge-page-costs.md#stand-ins). They did so because a decoded block stayed after its use, as a cheap victim among the compressed copies.

A trace of what the pager held after each event showed three more things, none of which I had expected:

- **Each new view began with about 28 faults in series,** one for each page or few. A stencil's first three rows look like a nest of strides, and each fault was a round trip, often to a busy disk.
- Those pieces made the view's trail 4 MiB long instead of 2, for good.
- **A stencil got half of the read-ahead that it was granted.** The room was divided among all streams, and its writing stream reads nothing.

## The options

| Option | Verdict |
|---|---|
| Decode into the program's workspace, which has huge pages | The program can write those, so nothing that is decoded there could be cached, relayed or shared with another reader. Its job would be charged for it. |
| Hand the frames to the program, and decode on the rank's own core | Not built: see the limit below. Frames can hold overwritten bytes of other ranges, so only some could be shown, and a program of many threads has one pager. |
| **The node decodes into a few huge pages of the user's arena** | Built. The program still gets a read-only slot, and all that was true of a pinned block stays so. |

A block is *passing* if its view will not keep it, its extents have shrunk by a quarter, and the cache could not keep it decoded. Its entry takes no memory until it is decoded, and goes with its last pin.
Its slot shares a huge page with its neighbour's, and the pair that came back last is the next to be used. A sweep so goes round three pages: the one behind it, its own and the next.

**Read-ahead stays compressed.** A pin for a later window is one call, which the node answers only when the program says that it is near. A hit costs no memory meanwhile, and a miss only its frames.
So the read-ahead of a crowded cache is no longer halved. After 0.5 s the node decodes the block unasked, so nothing depends on the program.

**A program's habits count.** If the last view of the same kind and size was swept from start to end, a first fault near the start of the next begins a sweep. One view that is not swept ends the habit.
A wrong guess costs one window, once. A view that one thread has swept also gives up its last windows when that thread turns to a new view.

## The limit

`cargo run --release -p saltpan-codec --example decode_placement` has 16 ranks sum compressed floats, with no pool. A quiet virtual machine with 32 cores of an AMD EPYC without AVX-512, three runs:

| Who decodes, and into what | µs for each MiB of a rank |
|---|--:|
| Nobody: plain memory | 205, 214, 237 |
| The rank's own thread, frame by frame | 552, 546, 582 |
| … into 2 MiB | 639, 707, 604 |
| **Another thread, into three windows of 2 MiB** | 682, 740, 672 |
| … into 32 windows, as a cache does | 811, 832, 785 |

So a few recycled windows gain 16% over a cache's slots. The rank's own core would gain 6% more at the size of a huge page, and that is before the rank's arithmetic, which would no longer overlap with decoding.
Only a frame at a time stays in the core's cache, and a fault for each frame would cost more than that saves. I had expected far more from the same core.
**With the Rice code, decoding is the limit:** 0.17 s for a sweep of k-means on this processor, where the pool now takes 0.27 to 0.30, of which its meeting is about 0.03.

## The gains

`saltpan bench campaign --sweeps 12` on that machine, in turn with `1e1a195f`. Every answer was right. That build still held answers back, and lacked the cure for transpositions (see [what failed](#what-failed)).
The host took 1 to 2 CPU-s from each run, but 15 and 7 from the first pair.
Its disk stalls while the three versions take over about 6.3 GB, which they do in all of these sweeps, so the stencil's time is the disk's and wanders by a fifth.

| | `1e1a195f` | Now | Ratio of medians |
|---|---|---|--:|
| The campaign, s | 30.8, 25.7, 31.6 | 29.0, 24.5, 28.4 | 0.92 |
| The stencil, s | 25.1, 21.1, 26.5 | 24.6, 20.5, 24.1 | 0.96 |
| The analyses, s | 5.66, 4.65, 5.09 | 4.46, 4.03, 4.30 | 0.84 |
| CPU-s of the machine, with loading and checking | 491, 481, 485 | 441, 429, 437 | 0.90 |
| GB read by the stencil; by the analyses | 12.8, 13.0, 12.8; 4.8, 5.1, 4.8 | 12.0, 12.3, 12.1; 4.6, 4.7, 4.5 | 0.95; 0.96 |
| Compression off, three sweeps, one run: s; CPU-s | 32.4; 208 | 29.5; 198 | |
| Nodes of 1 GiB, six sweeps, one run: s; CPU-s | 14.9; 222 | **15.7**; 195 | |

**The read path alone comes nowhere near the aims** of 0.65, 0.75 and 0.7. The stencil waits for its writes: on nodes of 1 GiB it reads nothing from flash, and is no faster for 12% less processor time.
On the crowded machine the pagers' time fell from 25.2 CPU-s to 13.7 before there were habits, and their page tables' part from 12.1 to 2.7. A large node's cold reads into a cache that has room take the path that they took, and were not measured again.

Each change by itself, switched off in the same build, one run each:

| | CPU-s | GB read | The analyses, s |
|---|--:|--:|--:|
| All on | 429 to 441 | 16.6 to 17.0 | 4.03 to 4.46 |
| Read-ahead decoded at once | 428 | 19.2 | 4.08 |
| No habits, and finished views keep their windows | 430 | 19.9 | 4.18 |
| Not kept: windows of 4 MiB | 412 | 19.2 | 4.16 |

So the huge pages save the processor time, and the next two pay for the memory that those take. Larger windows trade 4% of the one for 13% more reads.

## Other orders of access

`bench/access_orders --mib 512` on the crowded machine, beside an earlier build of the same day, whose times vary twofold. Faults, and the bytes fetched for each byte of the array:

| | Before | Now |
|---|---|---|
| Down columns, reading | 680 to 800; 1.0 to 1.2 | 655 to 1,202; 1.0 to 1.1 |
| … writing | 1,302 to 2,523; 1.1 to 1.4 | 1,329 to 2,261; 1.1 to 1.6 |
| … into a temporary | 1,601 to 2,150; 1.1 to 1.3 | 1,468 to 2,037; 1.2 to 1.4 |
| A transposition | 1,096 to 1,126; 1.1 | 1,105 to 1,137; 1.1 |
| A copy | 423; 1.0 | 404; 1.0 |
| 5,000 random points | 4,890; 1,187 | 4,890; 1,187 |

Of the ordinary programs only three were run, once each and before the cure for transpositions: `numpy.histogram` took 4.2 s against 5.0, `numpy.cumsum` **14.5 against 12.2** with as many faults, and `scipy.detrend` ran out of time in both.

## A sweep in place

A step that reads and writes one array read 8.7 GB from flash, where two arrays in turn read 5.6 (`saltpan bench campaign --nodes 4 --field 2GiB --sweeps 10 --save-every 1`).
When its write range was opened again, all that the last step had written counted as overwritten, and the oldest went first: just what was about to be read.
While the array has a reader on the node, those blocks are now expected until the new pass reaches them. The same command reads 5.0 GB, in one run on the crowded machine, together with the changes above.

## What failed

- **The first version hit less than the old one:** 7.2 GiB of the stencil's 20 from memory, against 8.1. The pairs are kept for their peak, and a finished view's windows and the ramp of the next made that 34 MiB instead of 12.
- **Then it took 24 to 36 MiB again.** A writer that waits for its stores is over its room, so the pager asked for its postponed blocks in order to evict them, and never did. It now asks only for what it will evict.
- The reserve of cheap blocks that compressed copies must leave kept cold strided blocks in memory for good, once no decoded block came by to push them out. It is not kept while blocks pass.
- Reading twice and four times as far ahead raised the stencil's reads from 7.7 GB to 8.5 and 10.3 in six sweeps, before the cure above. The depth stays.
- **Not waking the pager for answers that nothing waits for** gained nothing: 426 CPU-s without it, against 429 to 441. The link's thread wakes for them anyway. It is in `bench/results/held-answers.patch`.
- In a first set of six-sweep runs the stencil took 14 to 17 s with passing blocks, and 10 without. That was the disk's stall, which came and went: the pairs above do not show it.
- **A cached range cost a block of traffic to read again.** Its first reading took the first block in pieces, and the second, by habit, asked for it whole. The same bytes now begin as they did before.
- **A transposition became half as slow again,** and fetched 1.5 to 2.1 times its input where it had fetched 1.1. Its reading stream had the writer's share of the read-ahead too, and the writer was taken to be a sweep by habit.
  Now only sweeps get that share, and only reads have habits. The two were not told apart. `bench/access_orders --orders transpose --mib 512` is back at 1.1, with as many faults as before.
- I took the stand-ins' data threads for the limit, and thought that they had two. They have four.
