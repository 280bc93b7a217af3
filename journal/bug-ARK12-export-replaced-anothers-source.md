# ARK12: `export --overwrite` replaced a file that another dataset, a clone or a snapshot rested on

**Cause.** The program looked through the arrays that it could read in the exported top group, at their newest version.

| Option | Against |
|---|---|
| Refuse every overwrite under an archive | An archive is often the project's whole file system, where renewing an export is ordinary work. |
| The program lists every array and snapshot | It cannot read other users' arrays, or see what readers and hidden names keep. |
| An index of paths in the directory | It would grow with the files, and a Zarr store has millions. |
| **The directory lists the external series, and the node reads their tables** | An overwrite inside an archive reads every table of files in place, twice: 30 to 150 bytes for each chunk. |

**Fix.** A series is listed for as long as anything maps it, so one question covers all keepers. A path in no archive costs nothing, and the tables of the pool's own stores are read only for a path that reaches one.
A table counts whole, so a file stays guarded until the other files of its table, of about 1,024 chunks, are unmapped too. A table that cannot be read refuses the export.
Just after `stage --keep` an old version still maps the files, so the export waits up to 10 s for its collection. No other command replaces or deletes a file that it has not made.

**Tests.** `archives/test_last_copies.py::ark12_an_export_replaces_nothing_that_the_pool_rests_on` and `::ark12_an_export_guards_an_array_that_its_user_may_not_read`.
