# When the library beneath an import is wrong

**Problem.** libnetcdf cuts an HDF5 dataset to its scale, or crashes. Zarr takes an empty shard for fill, and a shuffle of libnetcdf's for none. Blosc reads past a short frame (REP1 to REP3, REP5 to REP8).
The node's sample for an import in place is compared with the same library, so it agreed with each.

**Rule.** What a format states about itself is checked in one place, through which copies and samples both read: `transfer/_scales.py` for HDF5, and `transfer/_checked_zarr.py` for Zarr.

| For an HDF5 file that does not fit netCDF's model | Result |
|---|---|
| Refuse it, naming `--drop` | A scale on the time axis alone is usual, and libnetcdf fails before anything can be dropped. |
| Give libnetcdf a temporary file of virtual datasets, with corrected scales | Not built. Nothing could stay in place. |
| Read every HDF5 file with h5py | Not built. It would have to repeat netCDF's types, padding and texts, and change the values of files that import today. |
| **Read only those files with h5py** | Chosen. The chunks are still listed by the same code, so they can stay in place. |

| For a short Blosc frame | Result |
|---|---|
| Check in the store | It does not see the chunks inside a shard, or a Blosc behind a checksum. |
| Replace Blosc in the registry | It would change the program's other uses of Zarr. |
| **A codec that follows each Blosc** | Chosen for format 3. In format 2 each codec costs a hop to a thread, so there it is a subclass of Blosc. |

**What the tests found.** `tests/transfer/test_second_readers.py` compares with h5py on random scales, with what libnetcdf wrote, and with tensorstore.
It showed that netCDF4 leaves a file open and locked when it raises, and that the errors of a single file's import did not name it.

A reader that crashes for a cause that no check knows still ends the import with a signal, and publishes nothing. To read in a child process would name the file, at the price of a copy of every tile.
