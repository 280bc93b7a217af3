# Datasets: import, export and xarray

**No dataset object.** A dataset is the arrays under a name. Dimensions, group attributes and the file's chunking ride in two
reserved attributes of each variable. A separate metadata array would have shown up in listings, and been left behind by
anyone who deleted the variables.

**Atomic import.** Arrays are built under `.staging/`, and one `Rename` publishes them. To tell an abandoned import from a slow
one on another machine we use neither clocks nor pids: the importer holds a range lock, which dies with it.

## Tiles: the first choice ran the node out of memory

The first importer copied whole chunks of the file, so that none is decoded twice. On a 305 MiB variable of shape
(50, 1000, 1600) in chunks of (50, 100, 100), each tile is then 5,000 runs of 800 bytes, and every run is an entry in the
directory: 400,000 in all. The import succeeded, and the export that followed was killed for memory. We first suspected dirty
page cache from the output file; the kernel's report showed none, and 137 MiB in the node.

Now a tile is widened until its runs are 256 KiB, and thinned along the first axes, even if chunks are decoded several times.

| Tiles | Node's peak heap, import | Then in export | Import from netCDF | Import from compressed Zarr |
|---|---|---|---|---|
| Whole chunks (until c821aa6) | 72 MiB | 145 MiB, program killed | 1.8 s | not reached |
| Long runs | 25 MiB | 32 MiB | 1.9 s | 12.6 s |

One run each, unoptimised build, three stand-ins on a busy 32-core machine. The Zarr figure is the cost of decoding each chunk
nine times. The test is `test_a_dataset_larger_than_memory_goes_in_and_out_within_the_cap`.

## Silent wrong answers that had to be closed

- **A truncated classic netCDF file reads as zeros**, with no error from the library. We compute the least length that its
  header implies, and turn down a shorter file.
- **Dask takes two versions for one.** xarray names a dataset's tasks after the arguments of `open_dataset` and a file's
  modification time. A pool has no file, so opening a name before and after a commit gives equal tasks, and `new - old` is
  zero. Backends have no hook for this, so we add the version to those arguments through the caller's frame.
  `test_dask_never_takes_two_versions_for_one` will tell if xarray changes.
- **Concurrent `attrs[...] = ` would lose updates**, because the catalog replaces attributes whole. `SetAttrs` now names the
  text that it replaces, and Python retries.
- **An array's dtype is text that any program can write.** Passing `O` to NumPy would make pointers of another user's bytes.
  A dtype with objects, or of the wrong size, is shown as raw bytes.

Also found by the tests: `timeout=0` never got even a free lock, because it timed the round trip to the directory. The timeout
now limits the wait in the queue, and any begin gets 2 s to reach the directory.

## Doubts that were settled

| Doubt | Verdict |
|---|---|
| `open_groups` takes two groups' variables for one | Real: [DS29](bug-DS29-groups-taken-for-one.md) |
| `restore /d --to e` garbles names | Real: [DS30](bug-DS30-restore-garbles-names.md) |
| A variable that is moved in brings its global attributes | Real: [DS37](bug-DS37-a-moved-variable-brought-its-attributes.md) |
| A template of an imported variable reads as values | Real: [DS25](bug-DS25-template-reads-as-zero.md) |
| A Zarr export onto a full disk leaves its folder | Real: [DS26](bug-DS26-zarr-export-on-a-full-disk.md) |
| A delayed region that is computed again reverts commits | Real: [DS33](bug-DS33-delayed-write-computed-again.md) |
| A kill between an export's renames hides the old store | Real: [DS27](bug-DS27-export-killed-between-renames.md) |
| Restores, `truncate`, `chmod` and `chown` check, and then act by name | Real: [DS34](bug-DS34-checked-and-then-by-name.md) |
| A vast unwritten array stops `backup /` | Real: [SEC12](bug-SEC12-backup-of-all.md) |
| `up` deletes things beside a file called `founding` | Real: [DS28](bug-DS28-a-file-called-founding.md) |
| Datasets beyond memory | Sound in one run: 640 MiB on a node of 256 MiB was written, appended to along either axis, overwritten by region, backed up, restored, split and imported again, with every value right. |
| A failed call leaves half an export or a backup | Sound in one run: with each call to the pool failed in turn, the folder was as before. |
| `demo` | Sound: `test_campaign.py::test_the_demo` runs it. |
