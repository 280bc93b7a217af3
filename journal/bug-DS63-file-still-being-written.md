# DS63: an import took a file that was still being written

**Found by** an independent tester of the operator's tools.

**How it showed.** A small netCDF-4 file that its model had open was imported, with fill values for the steps that were not flushed.

**Cause.** Files of up to 32 MiB are opened from memory, for which HDF5 takes no lock.

**Fix.** The import tries the lock itself. If that is taken, it opens the file by its path, and the library refuses it.

**Tests.** `tests/transfer/test_file_values.py`: `a_file_that_is_still_being_written_*`.

**Cost.** Two system calls for each file. A writer that takes no lock is not noticed, unless the file changes during the import.
