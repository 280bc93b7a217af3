# Exports and backups on every core and node

A compressed netCDF export ran at 50 MB/s, because libnetcdf serves one thread, and compresses in it. 60 TB would have taken two weeks. A backup was a full copy by four threads of one process.

## One netCDF-4 file

| Option | Verdict |
|---|---|
| Compress chunks in threads, and hand them to `H5Dwrite_chunk` | Chosen. libnetcdf still lays the file out, and writes text, compounds and coordinates. |
| The same through h5py | It would load a second HDF5 beside netCDF4's, for six calls. |
| zlib from Python's library | It lets go of the GIL too. libdeflate writes the same format with less processor, and the shuffle is done beside it, in Rust. |
| Parallel HDF5 | It needs MPI, and a library built for it. |

## Many nodes

| Option | Verdict |
|---|---|
| Helpers meet in the unfinished folder, and tasks may be done twice | Chosen. They must share that folder anyway. The leader needs no failure detector: it repeats what a helper has not finished in twice its own longest time. |
| Flags and locks in the pool, as an import has | An export would then write to the pool, and so fail when that is full, which is when it is most needed. |
| Each task of `srun` takes every n-th part | One dead task fails the export. |

A paused helper may write long after the leader has published. In a classic file or a `.npy` file it can only write the same bytes to the same place. A part of a series, or a chunk of a store, is built in a folder that the leader removes first.
Until a helper offers itself, the leader pickles nothing and makes no file for a task.

Zarr runs all calls on one event loop, and compares each chunk with the fill value there. Each thread now runs a loop of its own.

## Unchanged arrays

| Option | Verdict |
|---|---|
| Hard links to the earlier backup's files | Chosen. Each folder stays whole by itself, and restoring is as it was. |
| A manifest that names the earlier folder | Deleting an old backup would ruin the later ones. |
| Trust the earlier file | One rotten file would then be in every later backup. It is read and checked instead, by the same threads and helpers. |

An array counts as unchanged if the version and the date of its last change equal those in the earlier manifest. "No later than that backup's version" would be wrong after a rebuild of the directory, which can lose commits that the backup has.

## Zarr's rate

On an idle machine, 2.7 GB went at 261 to 286 MB/s with a loop for each thread. Looking for empty chunks outside the GIL, running the codec in the same thread, and syncing the files side by side gave 381 to 394 together.
They were not timed apart. That is still under a third of an import's rate, and what limits it now is not known.
