# XR45: importing a file that the program had open crashed

**Found by** an independent tester (a model), as a lead.

**How it showed.** With a netCDF-4 file of a scalar string open in xarray, a second `import_dataset` gave SIGSEGV.

**Cause.** HDF5 gives all the handles of one file the same datasets. Once strings have been read through one and that is closed, another can crash. netCDF4 alone does the same.

**Fix.** If the process has the file open already, its strings are read through a handle on a mapping of the file, which shares nothing. The other variables still go by the path, since HDF5 looks beside that for the files that they name.

**Tests.** `tests/transfer/test_foreign_sources.py`: `a_file_that_the_program_has_open_*` and `a_scalar_string_is_not_read_*`.

**Cost.** A look at the process's descriptors for each file. A file with a scalar string is refused while the program has it open for writing.

| Tried | What happened |
|---|---|
| A mapping beside a writer, also after `H5Fflush` | Strings that it had just written gave "HDF error". |
| A mapping only for scalars | A join of 30 files that `open_mfdataset` held still crashed. |

Beside a writer, arrays of strings are read through the shared handle as before. No crash was seen there.

The first handle of a file was not protected, so threads that imported one file together could still crash. That was ARR5. Threads now share one handle on a file, which the last of them closes. Reading all strings through a mapping was not tried: it would fail for external links, and turn a truncated file into SIGBUS.
