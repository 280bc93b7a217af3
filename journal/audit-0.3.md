# An independent search for wrong answers before 0.3

**Problem.** Nobody but its authors had read the code from `421c046c` to `abc56c0c`. A model that wrote none of it read the likeliest parts for an hour, and tried what looked weak.

## Found and fixed

| Symptom | Cause | Fix |
|---|---|---|
| An HDF5 virtual dataset was imported as fill values. It, or an external link, could also give the values of a file with the same name in the working directory. | Files of up to 32 MiB were opened from memory, so HDF5 did not know their folder. | Every file is opened by its path. |
| A chunked variable such as `x(y)`, beside a dimension `x`, was imported as zeros, or refused as damaged. Exports of such variables failed. | To resize a chunk cache, libnetcdf reopens the dataset by the variable's name, and gets the dimension's. `1b35f8d7` makes that call too. | Such a variable keeps its default cache. |
| After a restart, `u` in `state["fields"] = [u, v]` had its first value. | Only the values of dicts were put back in place. | So are the items of lists and tuples. |
| After a restart, two keys for one array had an array each. | Each path was put back by itself. | Objects are matched first, and each is put back once. |
| After a restart, `Generator.spawn` gave the same children again. | `bit_generator.state` lacks the seed sequence. | The whole pickled state is copied. |
| In a notebook, an aborted step overwrote an array that it had put into the state. | Any object of unknown origin was taken for the committed one. | Only the one that was saved is. |
| A `SeedSequence`, an iterator or a `Categorical` in the state made a restart raise `TypeError`. | Their state comes from `__reduce__`, and not from `__getstate__`. | It is taken from there. |

The tests are `tests/transfer/test_hdf5_names.py` and `tests/jobs/test_state_objects.py`. The second restarts the state alone, with no pool.

### What the fixes cost

| To open and close a netCDF-4 file; CPU-ms, two runs of 100 | From memory | By its path |
|---|--:|--:|
| 0.4 MB, 5 variables | 1.2, 1.2 | 1.0, 0.9 |
| 1.6 MB, 20 variables | 3.1, 2.6 | 3.9, 3.1 |
| 8 MB, 20 variables | 3.2, 3.1 | 13.0, 12.0 |

Opening from memory could have been kept for files that name no others. But that needs a walk over HDF5's links and layouts, and a kind that it missed would be silent again.

A step now walks the state's lists. With 10,000 tuples and 10,000 floats in them, saving the state takes 14 ms, where it took 1.6 (one run each).
A name for an object's attribute, or for a slice of an array, is still not restored. [Jobs](../docs/jobs.md) says so.

## Tried, with nothing else found

| What | How |
|---|---|
| Import and export | 300 random datasets from netCDF-4, Zarr 2 and 3 or the pool, to all three formats, with ranges, steps, chunks, shards, compression, splits and both byte orders. netCDF4 and Zarr read them back. 23 failed, and pass since the second fix. |
| Truncated netCDF-4 files; members with one file name in several folders | Five cuts are refused, and five members are kept apart. |
| `vindex` | 3,000 random indices. Those that NumPy takes give its answers. |

## Only read

- Placing, overlaps, gaps, recoding and appends of an import.
- `backup --since`, and the version by which it knows that an array is unchanged.
- The classic layout, and the mount's inodes and read-ahead.
- A team's rounds, table, handover and step commits.
- Joint locks and commits, in the directory and in the engine. The mosaics' tables. Making and deleting a snapshot over several entries.
- The cache's eviction of a dead block and the slot map, boxes read from cached blocks, repair by strips, and the choice of drives.

## Not reached

Packs, the cutting of mosaics, recutting to 12+3, the read's begin in one round trip, the pager, mappings that outlast a transaction, and the gateway's side of
rewrites in place. No node was killed.

## Wrong guesses

The placing of tiles looked likeliest, and reading found nothing there. Both faults of the import were in one-line savings of time or memory at the edge of libnetcdf.
