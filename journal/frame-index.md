# A frame index at the end of each compressed extent

**Problem.** Release 0.1 gave every 64 KiB frame of an extent a slot as large as its worst frame needed, so that it
needed [no index](compression.md#no-index). Real fields are uneven: a frame of land shrinks to almost nothing, and one of
the surface hardly at all. Levitus temperature was stored 1.50 times smaller, though its frames add up to 2.35. One frame
of noise made a whole extent verbatim. And an extent was full at a plain size, so compressed extents had small shards of
unequal length, which suits neither the disk nor parity that is computed over several extents.

## Where to keep an index

Only the last was built. The others were turned down on paper.

| Place | Why not |
|---|---|
| In the extent's descriptor | Every voter keeps every descriptor in memory. 60 TB has a billion frames; even one offset for each MiB would be as large as the rest of the directory. |
| With each shard, for the holder to look up | It saves a round trip. But a frame can lie in two shards, and a degraded read needs the same offsets of six. Every layout would have to know about frames. |
| Slots for each MiB, instead of for each extent | It still needs an index, and still pads. |
| **At the end of the stored bytes** | Chosen. Coding, checksums, repair and every layout treat it as they treat any other bytes. |

The index has four bytes for each frame, the offset of its end. A frame that is as long as its plain bytes is verbatim,
so noise and smooth data can share an extent, and a small read of a verbatim frame fetches only its own bytes. The
descriptor keeps the stored size in place of the slot size, in four bytes instead of eight.

A node caches indexes in at most a 128th of its memory. The writer enters its own, so it need not fetch them.

## Filling to a stored size

Frames are compressed as they are completed, into the buffer that will be sent, and the extent is sealed when the next
block would not fit. It may stand for up to 16 times its stored size. A whole block that follows a partial one, as at the
start of a rank's slab, gets zeros before it up to the next frame. It is then kept as it was compressed; 0.1 compressed
such blocks once for the extent and again for the cache.

In a run of frames that do not shrink, the encoder tries fewer and fewer, down to one in 128. It tried at least one in 16,
and searched for a recipe again for every extent. The price is that up to 8 MiB after a long run of noise stay verbatim.

## Measured

`python bench/read_path.py`, on eight stand-ins; raw output in [`read-path.txt`](../bench/results/read-path.txt).

| | 0.1 | With the index |
|---|--:|--:|
| Levitus temperature, times smaller as stored | 1.50 | 2.35 |
| Levitus salinity | 1.99 | 3.12 |
| Small messages for each block of a smooth field that is written | 5.85 | 3.04 |

A [mask for land](read-path.md#the-codec) has since raised the first two to 2.68 and 3.71.

## What it costs

- **A round trip.** The first read of an extent on another node fetches the index and then the frames. That is once for each
  extent, which may be as little as 1 MiB in a stand-in's parity group, and read-ahead hides it in a sweep. I considered guessing the frames' place from the mean ratio, and fetching both
  at once. It would save one small read in front of a large one, and was not built.
- **Coarser loss beyond the promise.** With three of an extent's eight holders gone, 0.1 still read the data shards that were left.
  The directory can no longer tell which bytes those hold, and the index may be among the lost. So all of a compressed extent is
  then reported lost, until a holder returns. Uncompressed extents keep the finer answer.
