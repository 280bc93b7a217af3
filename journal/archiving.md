# Sending cold arrays to an archive

## The problem

The pool could give room back only by deleting. `saltpan archive` had to move an array out as plain Zarr while others write it, survive a kill at any point, and leave no file behind.
The store may then be the only copy of a result, so the two ways to lose it had to be impossible: to swap in something that is wrong, and to delete something that is mapped.
[external-extents.md](external-extents.md) had built the reading side. Options without figures were rejected on paper.

## Who writes the store

| Option | Against |
|---|---|
| The user's process runs `export`, and then `import --in-place` over the array | The store is the user's to change, and the node would map whatever checksums it is given. The import is a write: it takes locks, and shows as a change. |
| The node does all of it | Zarr's metadata needs NumPy's types and xarray's conventions, which only the Python package knows. |
| **The node writes the chunks, and the program gives it the `zarr.json` files** | A program can describe its own store wrongly. The pool never reads those files. |

A chunk is 1 along the first axes, cut along one, and whole along the rest. So it is one run of the array, and the node needs no type and no strides. The price is that a time series at one point reads every chunk.
Blosc with LZ4 and a shuffle took 35 lines beside the decoder, and is a core codec of Zarr 3.

## Export, check, swap

- **All chunks are written before any is swapped, and the root's `zarr.json` comes last.** Swapping part by part would free flash sooner. But a kill would leave a store that opens and reads as fill where chunks are missing.
  The tables wait in the store meanwhile: at 100 bytes a chunk, those of 60 TB would take 1.5 GB of the node.
- **Another node reads each chunk back.** The writer would get it from its own cache. Worse, where the archive is not mounted it would write to its own disk and read that back happily.
- **The fingerprint of an archived chunk is its checksum.** With inode and ctime, a `chmod` or a restore from tape would lose the only copy. Zarr's own CRC is not enough: it passes a chunk that is under another's name.
- **A killed command starts again with a new store**, and takes along what the first had swapped. To resume would need the first's version to be kept, with no process to keep it.

The first plan was to send compaction's `Remap` as it is. That moves only entries that were made before the version that was read, and tiles only if they leave no hole.
So a field that compaction had touched meanwhile, or that has unwritten land tiles, would have stayed on flash. An archival remap asks when each chunk's bytes were *written*, and if none was since, replaces the chunk whole, holes included.
That made two cases unsafe which the old rule did not have. Zeros are holes, so their stamps count. Rows that are cut off and appended again have no stamp, so a truncation refuses the swap.

## When a store may be deleted

| Option | Against |
|---|---|
| A record for each store in the directory | A reference from series to store, through snapshots, clones, rebuilds and doubts. |
| A file in the store for each series that needs it | A listing that is stale or short, as NFS gives, makes the store look like garbage. Absence must never be the reason. |
| **Series ids are computed from the store's name** | A store of n parts costs n questions once it is garbage, so a store has at most 2^20 parts, or 256 TiB. |

The name also has the id of a job that stays open while the command runs, and the directory refuses a swap once that job has ended. So the question that holders ask about shards answers this one too:
a series that is not listed, and whose job has ended, never will be. A paused node that wakes and writes a chunk makes the folder again, and the next round deletes it again.
A store goes whole or not at all, so that it stays a Zarr store. One byte that is still mapped keeps all of it.

## Staging

Both figures are from the engine's simulated runs (`cargo test -p saltpan-engine --test engine staging:: -- --nocapture`), with each change turned off by itself.

| Change | Without | With |
|---|--:|--:|
| A contiguous range that is read in order is staged ahead, by four times what has been read. One reader takes 36 blocks from an archive that answers in 0 to 40 ms. | 909 ms | 388 ms |
| A chunk that is missed twice replaces pieces that have been idle for four times as long. Chunks decoded in a later sweep of three times the flash, where each of the 192 spans 16 blocks. | 1,601 | 361 to 371 |
| The same, where each chunk is a block. The best possible is 154. | 156 | 156 |

Plain LRU would have mended the second row and ruined the third. Prefetching stops when the flash is full, since a chunk that waits in memory pushes out one that is in use. Boxes are not staged ahead: their span has chunks that they do not need.

## Figures

One run of each on a quiet machine of 32 cores (AMD EPYC), at 7df746f2. `python bench/in_place.py kmeans --dir DIR --ways in-place node-lost imported archived`: 4 GiB of float32 in 128 zlib files, eight stand-ins of 256 MiB, 16 ranks. All ended with the same centres.

| Seconds of wall (and processor) | Import | Archive | First sweep | 29 more | All |
|---|--:|--:|--:|--:|--:|
| In place | 1.6 (4.5) | | 3.2 (51) | 28.0 (438) | 32.8 |
| In place, a node and its ranks lost at sweep 10 | 1.3 (3.7) | | 1.6 (24), not cold | 27.8 (431) | |
| Imported | 6.1 (33) | | 1.3 (20) | 19.8 (341) | 27.2 |
| Imported, then archived | 5.9 (33) | 9.8 (36) | 3.5 (39) | 26.7 (420) | |

The second row found the first's chunks staged, which was a mistake in the order of the runs. Its later sweeps show that the loss costs no more than the noise.

- **Five times xarray with Dask: missed.** Its run (`--ways dask`) took 100 s and 1,514 s of processor in all, with about 11 s of that to write the files; its own lines were lost from the output. So the lead is under 3.1, and about 2.7.
  Even imported data leads by little more than 3. The kernel alone takes about 0.6 s a sweep on 16 ranks, or 18 s, where the aim allows 18 s for everything. Dask had no memory cap here, and all files in the page cache.
- **The first sweep no slower than Dask's: not shown.** It took 3.2 s with the ranks' start, and Dask's average sweep about 2.9 s.
- **Later sweeps within 1.2 times those of imported data: missed**, at 1.41 in wall time and 1.28 in processor time. The nodes' profile has no peak: scheduling 15%, encryption 9%, copies 8%, and 4% to compress for the cache in memory what came uncompressed.
  Staging the pool's own compressed frames is the next thing to try.
- **Three times the flash** (`--flash 170MiB --sweeps 6`): 2.4 s for the first sweep and 1.46 s for each later one, against 0.97. Six sweeps decoded 4,578 chunks where no cache would decode 6,144.
- **Indexing** (`index`): 10,000 files in 18.4 s, or 543 a second.
- **Archiving** ran at 420 MiB/s through one stand-in, with each chunk synced and read back. Its memory lets four chunks be under way. All chunks pass through the caller's node.

## What the checks found

348 seeds of the simulation and five runs of the record checker found no fault of the pool's. Three planted bugs show that they can: a swap over later writes, a chunk that is believed without its checksum, and a store that is deleted while it is mapped.
The simulation catches each within 12 seeds. The record checker does not look for stores that leak; the simulation and tests/archives do.
