# DS101: five rare ways in which an export, a restore or an import was short or wrong in silence

**Found by** an independent tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| An export or a restore of a snapshot lacked a variable that had been purged. | Only a backup asked. | They warn of it. |
| With `--drop t`, February got January's bounds. | The bounds' units went with their coordinate. | They get its units and calendar. |
| Files of two experiments were joined without the promised warning. | Only variables' attributes were compared, and only those of later files. | Groups' are too, but for `history`, and so are those that only the first file has. |
| A netCDF export cut a string at a NUL. | The library ends it there. | It raises. |
| A Zarr export put `a\b` in a group `a`. | Zarr reads a backslash as `/`. | It raises. |

**Tests.** `tests/restores/test_restores.py`: `what_was_purged_from_a_snapshot_is_named`. `tests/transfer/test_file_values.py`: `bounds_keep_their_dates_*`, `files_that_differ_in_a_global_attribute_*`, `an_export_refuses_what_its_format_would_change`.

**Cost.** Files that each have a date or an id of their own among their global attributes now get that one warning.
