# Horizontal tiles

**Problem.** Ocean models split their domain by latitude and longitude. In 0.1 the map had one entry for each run, so a tile of
(depth, lat, lon) cost an entry for each of its rows, and a tile of more than 65,536 rows was turned down.

## One entry for a tile

| Option | Verdict |
|---|---|
| Bands: a span with a list of columns that repeat | One level of striding only. A tile would still cost an entry for each depth, which is 32 KB of data with 1,000 ranks. |
| Layers: entries may overlap, and the newest wins | Nobody would know which bytes are hidden. Old extents would never be freed, quotas would count twice, and overwriting lost bytes would not heal them. |
| Tiles as the layout on flash, as in Zarr | The array's creator must then guess every later writer's tiles, and the map is no longer exact to the byte. |
| **Exact boxes** | Chosen. The others were turned down on paper. |

An entry is a box of the inner axes, cut to a span of bytes, and a linear rule for where those bytes lie in an extent. A run is the
special case whose box is everything. One such set, less another, is at most two sets for the span and two for each axis. So entries stay
disjoint, and everything that counted bytes before still counts them exactly. The box and the rule are each stored as a corner's offset, so
an entry has the same size for any number of axes. Ranges with steps are not closed under subtraction; they stay runs, and keep their limit.

Tiles are kept beside the runs, not among them, so an array without tiles pays nothing. A model writes the same few boxes at every depth and time, so each box
is filed once, in an index by axes like that of the [locks](bounded-work.md), and its tiles are listed under it. Three things follow from spans that interleave:

- **One cut makes work for the next**, so the cost of a commit cannot be counted beforehand. Its cuts are tried on a copy of the entries
  that they touch. If that is too costly, the commit is staged, and published a tile at a time.
- **A page of the map cannot always be made smaller** by ending it sooner: 32,768 columns all span every byte. Its tiles then come in several answers.
- **Compaction must not turn a tile into runs.** What is left of a mostly dead extent is copied as tiles. Small tiles are merged into one run
  only where they leave no hole between them.

## Halos

A halo is one cell of every row of the next tile, and compressed bytes are read in frames of 64 KiB. So a rank fetched and decoded much of its
neighbours' tiles for a few bytes of each. Letting the holder pick the bytes out would save the network, but not the flash or the decoding.

Instead the writer copies each inner edge of a large tile, one to four cells wide, into an extent of its own. The commit maps the edges to those
copies, and the interior to the extents that hold the whole tile. The directory needs no new idea for that, since they are five tiles. It costs
3 to 6% more bytes, before compression. Readers that are not neighbours pay too: each row of a tile comes from three places.

## Figures

`python bench/tiles.py --rows 1024 --sweeps 3 --depth last|first`: a field of 1 GiB, which is half the pool's memory, so slabs are mostly read from
the cache and tiles are not. The machine was busy, so these are counts for each sweep and not times. One run each.

| | Depth last: slabs | Tiles | Depth first: slabs | Tiles |
|---|--:|--:|--:|--:|
| The nodes' processor seconds | 4.3 | 5.8 | 4.6 | 8.1 |
| Of those, the five voters' | 0.3 | 0.4 | 0.4 | 0.9 |
| MB sent | 667 | 724 | 686 | 829 |
| MB read from flash | 51 | 681 | 243 | 825 |
| Map entries, a tile counting as three | 1,536 | 5,376 | 1,536 | 7,200 |

With depth first, the two fields have four million runs in all. A tile that is read with a halo never finds the blocks that were cached as they were
written, since its view is packed differently. That is the largest cost left.

**At the full 4 GiB the aim of 1.5 is missed.** On a quiet machine, one run each ([raw](../bench/results/tiles.txt)), the campaign's order of axes
gave 1.54, and 2.36 with compression off, where sweeps took from 4.5 to 11.7 s. **With depth first the run did not finish**, with or without
compression: an end call ran out of time and raised `OutcomeUnknown`. The cause has not been confirmed. The likely one is the first sweep over the
field as it was loaded, in bands of 16 latitudes that every tile and edge crosses. At 2 GiB on a busy machine that sweep took 9.5 s, and the others 2 to 3 s.

## What went wrong

- The edges were compressed at first. Each block of a reader takes a little from a dozen edges, and decoded a frame for each.
- Each tile was first filed by itself along every axis, and each edge was cut wherever the interior's extents ended. With the small extents of
  parity groups, the voters then took 2.0 processor seconds for a sweep of 1 GiB, against 0.5 for slabs, and the map had 20,147 entries. Cutting
  edges only where their own extents end gave 1.7 s and 7,200 entries; filing boxes instead of tiles gave 0.9 s.
- Runs were first found one by one, with some twenty divisions each, and a block of thin rows has 10,000. They are now handled in groups with equal strides.
- A test that writes random tiles over each other was refused as too costly, on an array of 7 MB. Tiles that cross multiply, and a cut costs about ten
  times what a run's does. Entries that are wholly covered now skip the trial, and a costly commit is staged instead of refused.
- The simulation found a shortcut for a tile that is read just as it was written, which forgot that a batch's staged runs may lie over it.
  It also found that a staged transaction never freed the members of parity groups that it had overwritten.

## Limits

- A tile that is written as zeros is noted by its span, so it can wake someone who waits for a change of the tile beside it.
- Edges are copied only for a tile of 1 MiB or more that is written in order. A halo that is wider than an edge reads the neighbour's frames, as before.
- Tall columns with holes between them stay tiles. A row across thousands of those is thousands of reads.

The halo's test compares its bytes with those of the tile alone. Its first form also bounded them at 0.8 of the surrounding rows, and one of its shapes does not meet
that: it reads 5.2 MB where the bound is 4.5.

## Later

At ef53e00, at the full 4 GiB and compressed, tiles take 1.03 times as long as slabs with depth last, and 1.19 with depth first, which now finishes. The map has 480 and 780 entries.
One run each, on a quiet machine ([raw](../bench/results/paging.txt)). Slabs have slowed meanwhile, from 1.7 to 2.2 s a sweep, so not all of that is a gain. Compression off was not run again.
