# Compression: predict, then pack or LZ4, in equal slots

**Problem.** The campaign was bound by the disk, and each saved byte was already down to 1.33 on flash.
What remained was to save fewer bytes. It had to be lossless, cheap, and leave any 64 KiB readable alone.

`python -m bench.compression` gives every ratio here (`bench/results/compression-ratios.txt`). They are
*slot* ratios: each frame of an extent counts as much as its worst.

## No index

A compressed extent needs a way to find a frame. An index would have to be stored, protected, fetched
before the first read, and cached. Instead **every frame gets a slot as large as the worst one needs**,
and the slot's size goes in the extent's descriptor. What that wastes on the campaign's field was not measured. On
Levitus, where some frames are all land, it gives 1.47 where free lengths would give 2.23 (the results file as of `be3fb17`). That is the price
of having no second structure to lose.

## The codec

| | Levitus T | Levitus S | COADS SST | Winds | Campaign T, sweep 15 | Campaign S, sweep 15 |
|---|--:|--:|--:|--:|--:|--:|
| Byte shuffle + LZ4, as in Blosc | 1.37 | 1.80 | 1.83 | 1.17 | 1.51 | 2.04 |
| Byte shuffle + Zstandard | 1.49 | 2.07 | 1.98 | 1.21 | 1.36 | 2.05 |
| Differences, bit-packed by 32 | 1.08 | 1.09 | 1.42 | 1.08 | 1.60 | 2.45 |
| Differences, shuffled, LZ4: the first codec (`be3fb17`) | 1.47 | 1.99 | 1.83 | 1.20 | 1.60 | 2.21 |
| Second differences along and across rows, packed by 32 | 1.05 | 1.07 | 1.31 | 1.04 | 2.15 | 3.78 |
| **Whichever of the last two kinds suits the frame** (`3a22af7`) | 1.52 | 2.03 | 1.89 | 1.22 | 2.14 | 3.78 |

My first guess was bit-packing, because it is the fastest. Real fields killed it: one fill value beside a
coast widens its whole group. So the first codec used LZ4, and I wrote packing off. That was wrong too. In a
smooth field the second byte of a difference has a few bits of noise, which LZ4 cannot shrink at all and
packing can. And the array's shape is known, so the row before predicts as well as the cell before. The
shipped codec tries five predictors and both ways of storing on one frame, and searches again when a frame
comes out an eighth longer than expected. Groups of 128 would use vector instructions, but store 7% more.

**The second codec's gain is on smooth fields.** On the coarse real climatologies it adds 2 to 6%. The campaign's
field is diffused noise, and shrinks 1.8 times after one sweep and 3.4 after thirty. Real model output at high
resolution may lie between the two; none was at hand. Packing runs at about 3 GB/s a core, and LZ4's planes at
0.7 in and 1.1 out. Noise is given up on after one frame.

**Does it pay?** Five sweeps took 46.6, 47.8 and 41.7 s without the first codec, and 25.3, 23.6 and 23.2 s with it
(`bench/results/campaign-steps.txt`). That overstates it, since the disk throttled the longer runs of writes;
the best sweeps were 4.6 against 3.1 s. It raised the processors in use from 7 to 11.

## Compressed in memory too

The field is twice the pool's memory, and compressed it nearly fits. So a crowded cache keeps *compressed
copies* (`7dec6c8`), and a program's slots are filled from them. In 30 sweeps k-means then finds 95% of its bytes in
memory, where it found 27%, and the stencil 57%, where it found 21%. In one run of 8 sweeps each way, k-means took 3.9 s
against 5.0 s. The stencil did not gain (14.5 s against 13.9 s): it is bound by its writes.

The copies are ordinary entries of the cache, so the one policy weighs them. It took three tries:

1. *A copy for each block, if there is room.* The hits decayed over four sweeps to those of a plain cache. Belady's rule
   ignores size: a whole block that is wanted soon pushed out three copies that were wanted later. Now a whole block of a
   range that shrinks is always the first to go.
2. They still decayed. A census of the cache showed 100 MiB *lent*: two ranks were taking turns at the grant of a wholly mapped
   view, each losing it when its wish grew by one slot. That fault was older than this work. The grant now has slack, and a
   program whose large views cannot all be whole asks for none.
3. Copies that filled the cache to the brim were pushed out whenever a window swelled. Eight cheap blocks are now left over.

## What it cost elsewhere

Several tests filled flash with constants, and failed. Worse, others went on passing and checked nothing: the probe of pooled
memory swept `arange`, which shrinks 64 times and so fitted in one node. Tests of tiers and flash now use noise.
A full extent's shards are about 400 KiB instead of 1 MiB, and the disk wrote 448 KiB pieces 15 to 20% slower than
4 MiB ones (`bench/results/disk-shapes.txt`). The limit in the
yardsticks shrinks with the data, so compressing makes the pool faster and its ratio to the limit worse.
