# Sections and series: holders pick the bytes

## The problem

Through xarray, a section or a point's series at all depths took two to six times as long as from a netCDF file in the page cache (`bench/selections.py`: 663 MB on eight stand-ins).
A series of 2,400 values has 9.6 kB, and each value has a frame of 64 KiB to itself. So about 108 MB were read, encrypted, sent, decrypted and decoded, the last three on one thread of the reader's node.

## Options

Processor time for one selection, on a machine at a load of 70 to 100, and the median of eight wall times. These are plain copy calls, without xarray.

| | The series: reader's node; all nodes; wall, ms | Along longitude | Along latitude |
|---|--:|--:|--:|
| Fetch the frames | 124; 304; 142 | 107; 259; 117 | 251; 568; 240 |
| The same, as four calls at once (tried from Python) | 101; 248; 90 | 113; 264; 102 | 229; 509; 184 |
| **Other holders pick** | 40; 135; 69 | 43; 142; 56 | 100; 350; 156 |

- **More calls at once** only uses the stand-in's second thread. The bytes stay.
- **Smaller frames** would cost every array compression and index, for one kind of read. Not built.
- **A second copy in another order** is what users do by rechunking. The pool cannot know which order. Not built.
- **Holders pick.** Chosen. The reader has the frame index anyway, so it tells each holder which stored bytes are a frame, and which runs of it are wanted. The holder needs to know nothing of extents.

A request has 32 frames, so it takes a holder as long as a block's read, and the detector of slow nodes sees nothing new. Whatever is not picked is fetched as before:
a frame that lies in two shards (about one in 23), a holder in doubt, any failure, and a block that the reader has in memory. So picking adds no way to fail, and none to be wrong but the holder's decoder, which is the reader's too.

After that the reader's node still took twice as long as any holder: it fetched its own eighth frame by frame, and walked every run. Its own frames are now picked too, in tasks of their own, and runs go by groups.

Through xarray, with the opening, as medians of five. The machine had a load of 57 before and 85 after, so compare the ratios. No quiet machine was free.

| | Before, ms; the file | Ratio | Now, ms; the file | Ratio |
|---|--:|--:|--:|--:|
| A section along longitude, at all times | 90; 42 | 2.1 | 53; 23 | 2.3 |
| A section along latitude, at all times | 249; 53 | 4.7 | 129; 41 | 3.1 |
| A point's series, at all depths | 149; 23 | 6.5 | 56; 21 | 2.7 |

The aim of 1 is missed. The section along longitude shows no gain in its ratio, although its processor time has halved: the file's own time varied as much.

## What is left

The roofline is the disk. Shards are read past the page cache, so the series still reads 108 MB of flash and the section along latitude all 420 MB. The file is in memory, and not compressed.
Arrays that were written as tiles do not take this path, and neither do external ones, nor `vindex`. The simulation's arrays are too small to reach it, so only `tests/transactions/test_thin_reads.py` tries it under faults.
