# Reading files where they lie

## The problem

The 60 TB exist already, as netCDF and Zarr on a parallel file system. An import wanted a second copy of all of it before the first read, and refused what did not fit the flash.
The pool had to map bytes of an array to chunks of files, with a directory that does not grow with the chunks, and with everything else still right: snapshots, restores, repair,
drains, collection, quotas and restarts.

## Where the index lives

| Option | For | Against |
|---|---|---|
| Chunks as entries of the map | Nothing new to read. | 100 million chunks at 40 bytes or more are 4 GB on each voter. |
| A hidden array of chunk tables, named in the array's description, and consulted for holes | No change to the directory. | Two things to keep in step through every snapshot, restore, rename and purge. A written hole would show the file again. |
| A new kind of `Source`, with a record of its own that refers to a series for its table | Explicit. | A reference from a record to a series is new to the reference counts, to collection, to losses and to the holders' verdicts. Every match on `Source` changes. |
| **An extent whose stored bytes are the table** | An extent already has a length and a smaller stored length, and all that moves shards moves stored bytes. | The few places that take an extent's length for flash must be found. |

The last was built. An external extent is an ordinary one in another encoding: up to 1 GiB of a box in C order, stored as a table of about 1,024 chunks. To decode it is to read the files.
It is written by an ordinary transaction and read by the ordinary fetch, with one branch. Repair, drains, scrubbing, snapshots, restores, batches and collection have no line about it.
The others were rejected on paper, and not measured.

Three places did take length for flash: quotas, the choice of wasteful extents to compact, and `locate`. Two first guesses were wrong:

- Compaction could read external bytes like any others, so it was left to. But then 32 stores of one byte would copy a window of 4 MiB into the pool, unasked and beyond any quota. It now treats them as holes.
- Tables were free. One may take 2 MiB and stand for 16 KiB, so a user could have filled the flash with them. They now count like dead bytes.

### How an extent is known to be external

Quotas are counted from the entries of a map, which have only a series' id and an offset. A flag in the series' record would need a lookup for every entry that is cut, and one in the
entry a new field in every piece, tile and mosaic. So the id says it: its last 40 bits are a mark, as two ids already stand for zeros and the fill value. New ordinary ids avoid the mark.
A pool of an earlier release with 100,000 series has one with the mark at odds of 1 in 10 million, and reads of it would then fail, not give other bytes. The 56 random bits that are left make
two of 100,000 external series alike at about the same odds, and the directory refuses a second while the first is listed.

External tiles are never joined into mosaics, and an array that has external bytes takes no overlay. Both would hide from the count which bytes are external.

## Staging

| Unit | Against |
|---|---|
| Blocks of the array | A block of a variable with chunks of (365, 10, 10) needs thousands of chunks, and its neighbours the same ones again. To decode each once, a whole year would have to be in memory. |
| **Decoded chunks** | A block is put together from several reads. |

What a chunk gives of a run of the array in C order is one run of the chunk, but for its padding. So reading staged chunks by range fetches next to nothing that is not wanted, whatever their shape.

A chunk's name is a SHA-256 of its file, fingerprint, place and codecs, and its home is chosen from that by rendezvous hashing. A copy is right or absent, so there is no log entry and
nothing to invalidate. Staging at the first reader would spare the network on later sweeps by the same rank, but every other node would decode the chunk again.

The pieces go into the shard cache, which already gives way to saved data and keeps a fixed part when it is full. That alone would let last week's dataset keep the flash for ever.
One idle time would bring the thrashing back for any sweep that takes longer, so each piece has its own, from 10 minutes to 21 hours.

## Never another value

- Every element of a table is in one of its chunks, and an unwritten chunk is listed with its element. The node checks the sum. So a chunk that an indexer misses is an error, and a Zarr chunk that goes later is lost, not fill.
- That element is read through the file's own library. So is a row of one chunk for each task, variable and list of codecs, which the node compares with its own decoding before it accepts the table.
  It caches nothing then, or a first read would not notice a changed file.
- A second write within one tick of the file system's clock would keep the fingerprint. The indexer waits for that tick to pass, as Git does.
- The inode of the archive's folder is kept too. If a file is missing and that differs, the archive is not mounted, which is `Unavailable` and not `RangeLost`.

### What an independent tester (a model) found

| Id | Problem | Rule | Options that lost |
|---|---|---|---|
| ARC1 | HDF5 lists an extensible array's chunks at wrong corners unless the unlimited axis is the first. Up to 2,339 of 2,400 values were wrong, and the sample missed it. | Only kinds of index that are listed right are used, and each listed chunk is looked up as a read would. Other variables are copied. | Refusing corners outside the shape misses sparse data, whose wrong corners lie inside. The look-up alone gives a size and no address, so it misses exchanged chunks of one size. Undoing HDF5's mistake would break once HDF5 mends it. |
| ARC2 | `--append --overlap first` kept the stale index of a file that had grown. | The last repeated element of each file that also adds steps is fetched, and a change refuses the append. Kept steps that rest on files always get a warning, since a cache can hide the change. | Indexing anew unasked would be wrong where the stored steps are another run's, and a client cannot ask which file a step rests on. A call that compares fingerprints without fetching would make the refusal certain; it is not built. |
| ARC4 | netCDF and Zarr parts with the same `_FillValue` counted as differently coded. | The default fill is part of a coding only if the variable names none. | |
| ARC5 | `stage` stopped at the first bad file. | A box that fails is halved, until it reads or two opposite corners fail for the same file. A good file that lies wholly inside a bad one's steps can so be passed over; its bytes are counted as unread. | Halving down to elements takes a call for each lost one. The error's own range is a whole request's, good bytes included. |

ARC3: the mount's file had `time` among the records, and libnetcdf reads 64 KiB around each, so to open it fetched a chunk of every step and failed for any bad file. Now such a dimension is fixed, and a gap lies around each external variable.
That was not enough, as `strace` showed: to open any file, libnetcdf reads its first 4 MiB, and HDF5 reads 8 bytes at every power of two. So the first gap is that large, and such a probe gets its error without the signal.
To fit all external variables between two powers of two would have made the file up to four times as long.
That costs `ncrcat` its record dimension, and makes large files CDF-5. Answering zeros for the neighbours was no option, since libnetcdf serves later reads from that buffer; and a record cannot be padded, since readers compute its size.

## Who may read

| Option | Against |
|---|---|
| The program passes an open descriptor for each file | The kernel would decide, for any kind of ACL. But a Zarr table has a thousand files, and the socket carries no descriptors towards the node. |
| `setfsuid` on a thread of the node | Needs root. |
| **The node evaluates modes and POSIX ACLs along the path** | Knows nothing of NFSv4 ACLs. |

## Decoders

`zarrs` binds the C libraries of Blosc and zstd, which would run on users' bytes inside the node. So deflate is `zlib-rs`, zstd is `ruzstd`, LZ4 is `lz4_flex`, and Blosc's frame, BloscLZ and the shuffles
are 170 lines here, in a crate that forbids `unsafe`. Every step writes into a buffer of the chunk's known size. The tests compare them with files that netCDF4, h5py and Zarr wrote.

## Figures

One run of each, on a shared machine of 32 cores at a load of 150 to 200. So the wall times say little, and the processor times, of all processes with the nodes, somewhat more.

`python bench/in_place.py kmeans --dir DIR --sweeps 6`: 4 GiB of float32 in 128 zlib files, eight stand-ins of 256 MiB, 16 ranks. Dask has 16 workers, no memory cap, and the files in the page cache.
All three ended with the same centres.

| Seconds of processor (and wall) | Import or open | First sweep | Each later sweep |
|---|--:|--:|--:|
| In place | 5.0 (6.1) | 42.2 (9.8) | 11.1 (3.9) |
| Imported | 39.3 (21.5) | 20.0 (4.8) | 10.9 (3.3) |
| xarray with Dask | 10.1 (8.4) | 65.4 (24.2) | 53.7 (18.8) |

Each of the 1,024 chunks was read once, and four more as samples. Extrapolated to 30 sweeps that is 370 s of processor against 1,630, or 4.4 times; the aim is five, in wall time on a quiet machine,
which was not measured. Nor was a run with a node lost, or one of three times the flash, beyond a test at 160 MiB. The first sweep costs 31 s more than a later one, which is 7 s for each GiB that is read, inflated and staged.

`python bench/in_place.py index --dir DIR`: 10,000 files of 30 chunks took 46 s, or 216 a second, with four processes and 8.5 ms of processor for each file. The dataset took 760 KiB of the directory,
and its tables 35 bytes of flash for each chunk, before their copies. The directory grows by about 2.5 KB for each task of 32 files, and by one row of a series for each 512 to 1,024 chunks.
So 100 million chunks in 10,000 files should take under 10 MiB, and in 3 million small files 250 MiB. Both are computed.

## Later

[archiving.md](archiving.md) has `saltpan archive`, staging ahead, and the figures from a quiet machine.
