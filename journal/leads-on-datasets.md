# Leads on datasets, imports and the mount

Testers (models) left these without a script. Those that proved real are XR30 to XR44. These are the others.

| Lead | Finding |
|---|---|
| Empty or broadcast Dask blocks; dropped masks; units that are no string; a transposed delayed region; rounded labels; rounded object arrays | Fixed earlier, as XR15 to XR20. Their tests pass. |
| Exports without a gathered variable's latitudes or a ragged one's counts; unwritten chunks | Fixed earlier, as XR21 and PUB14. |
| Regions of a subgroup that inherits `time` are refused | They work, by slice and by `"auto"`. An append is refused on purpose, with the remedy: it would lengthen a time that other groups share. |
| An unpinned copy of a snapshot raises `NotFound` | After overwrites it raised `Unavailable`. It raises `NotFound` once its array has been deleted, as every handle does. |
| A Zarr export replaces a Latin-1 byte in an attribute | No bug, by reading. JSON holds only Unicode, and the file does not name its encoding. The export has the text that netCDF4 shows. |
| A second import of a file with a scalar string that xarray holds open gives SIGSEGV | Real, and open as XR45. It is in the libraries: opening, reading and closing that file with netCDF4 alone crashes in the same way. Only reading in another process would avoid it, as the command does. |
| A key file with a byte order mark is "not a saltpan key" | No bug, by reading. saltpan writes its keys itself. An edited one is refused at once, with the remedy. |
| One lost scalar stops a whole mounted file; a loss near its start gives "Unknown file format" | By reading: a `.nc` file with any lost byte gives `EIO` when it is opened, on purpose. See [whole reads](whole-reads.md). |

## DAT2 stays open

An append depends on its arrays' whole entries, so an attribute that changes before each of its five commits refuses it.

| Option | Why not |
|---|---|
| A condition on single attributes | It changes the log's format. |
| Depend only on overwrites, from the second try on | A program that sets `units`, reads the length and then converts those rows would leave the appended ones unconverted. |
| Have attribute edits wait for the dataset's lock | Each would cost more log entries, and a paused appender would hold them all up. |

`test_an_append_lands_although_a_history_changes_before_every_commit` is expected to fail.
