# Writing xarray's datasets: decode it again, and compare

Each review of 0.1 found new wrong values in `write_dataset`, and each was mended with a special case: one for model dates, one for
NumPy's times, one for string widths, one for values that were still packed. The list showed no sign of ending.

| Option | What we found |
|---|---|
| Present the pool as a Zarr store | Zarr writes whole chunks, so writers that share a chunk overwrite each other again. Arrays would also have to be stored by chunk, or be translated for every key. Not built. |
| Subclass xarray's `ZarrStore` | It has the same bugs. Its source encodes new values with the stored encoding and checks nothing, so a value that overflows its packing wraps around. It also drops a region's coordinates without comparing them. Not built. |
| More special cases | That is what had failed. |
| **xarray's generic store and coders, and one check** | Chosen. |

The store is a `WritableCFDataStore`, and xarray's coders do the converting. Whatever they give is decoded again with the stored
attributes, as a reader would, and must equal what was given, but for the rounding that the stored type implies
(`python/saltpan/xarray/_coding.py`). One rule replaces the special cases, and covers those that nobody had listed. The check runs on
each slab or Dask chunk, where that is written. It is skipped when values are stored as they are, which is the usual case for floats.

Two tests guard it. `tests/datasets/test_xarray_suite.py` runs xarray's own `CFEncodedBase`. `tests/datasets/test_xarray_like_zarr.py` makes the same
random writes here and through `to_zarr`, over 20 kinds of variable. Zarr cannot be the only judge, since it stores some of them
wrongly, so a model in memory says what was meant. We may refuse a write only if Zarr refuses it or gets it wrong. Between them they
found two wrong values in the new code: −1 given for an `_Unsigned` variable became missing, and a missing string in a character array
came back as its fill value.

The test's earliest date is 1800. With 1700, xarray's own coders overflow their nanoseconds (the units count from 2000), and whether
they raise depends on which other values share the slab. We then refuse some writes that Zarr happens to take.

## Where we differ from Zarr on purpose

- Coordinates that say where values belong must equal the stored ones. Zarr ignores them in a region, and overwrites them in an append,
  which relabels the old data.
- An append must bring every variable that has the dimension. Zarr would leave lengths that disagree.
- Strings have a fixed width, so a longer one cannot be added later.

## What is left

The backend still adds the version to the arguments in xarray's stack frame, so that Dask does not take two versions for one. In xarray
2026.9 a task's name is made only of the caller's arguments and a file's modification time; a backend has no say.
