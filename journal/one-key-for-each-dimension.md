# Which steps of two files are the same?

**Problem.** An import chose among a dimension's coordinate, its other times, dates in text and the files' names, by whether they kept pace, rose or started alike.
Four changes to that choice each moved the fault (USE5, ARR1, ARR2, ARR9). Independent testers (models) then found END1 to END4, ARR3 and ARR4, in which steps were dropped or
stored twice. END5 and END6 were guesses of the same kind: which variable is bounds, and which attribute is a number.

**Rule.** A dimension has one key: its coordinate, or what `--by` names. With none the import is refused, unless it is told `--by order`. Numbers and dates must be strictly
monotonic. No step is dropped without `--overlap`, which counts them. Whatever else the files say can only refuse a merge. The code is `transfer/_keys.py`, `_repeats.py` and `_overlaps.py`.

| Id | How it ends |
|---|---|
| END1 | Refused: the text differs, or the float key steps by its last bit. `--by Times` is then right. |
| END2 | Refused, naming `--drop` and `--lossy`; then right |
| END3, ARR4 | Refused, naming `--overlap`; then right. Names only order files. |
| END4 | Impossible: different keys never merge |
| ARR3 | Refused: a name is a whole number or an ISO date, or has a `--name-format` |
| END5 | Refused: while times are converted, any pair of numbers for each step with no date of its own, and whatever `edges` names |
| END6 | Refused: a value that looks like a number needs a type, unless CF fixes it |

A second tester (a model) found where the first version fell short of that rule:

| Id | The fault | How it ends |
|---|---|---|
| DAT27 | Only times and text could refuse a merge. | So can a series of integers with no units, or with units that spell a date. Beside a key with no date, so can a date in an attribute. |
| DAT28 | A repeat needed the same variables. | It needs one source to have all of the other's. `--overlap` counts the steps of any data that it drops. |
| DAT29 | Only a plain series was checked for order, and tiles were sorted. | Two sources of one series that meet along the other dimensions may not interleave. |
| DAT30 | `scale_factor=0.01f` was text, and `0,01` two numbers. | What CF makes a number must be one, or as many as CF says. |
| DAT31 | Dates in text got no warning of a missing file. | They do. February has a 29th or a 30th only if the dates show one. |
| DAT32 | Each name chose its own label's type. | The labels of a dimension have one type: the stored one, or text unless all are whole numbers. |
| DAT33 | libnetcdf cut HDF5's bytes at their first NUL. | Refused, naming `--drop`. HDF5's own null-terminated strings do end there. |

## Options

| Option | Outcome |
|---|---|
| The coordinate alone | A prototype kept three of six float32 steps. |
| The order given, when there is no coordinate | It stores a WRF restart twice. |
| Merging equal steps without `--overlap` | A prototype lost six of nine steps of a constant field. |
| `--attr` values are text by default | It stores `scale_factor` as text. |
| Only exactly equal keys merge | Not built. A restart in float32 days from another date would be monotonic, and stored twice (XR30). So round-off still makes one step, which then needs `--overlap`. |
| Never sort a series | Built first, for all but dates. Ferret's Levitus and ETOPO files, cut into 20 and 12 parts and given by a pattern, were refused for `_10` before `_2`. |
| Always sort a series | Not built. Hours 12 and 18 of one day would follow hours 0 and 6 of the next, and `--overlap last` would go by a pattern's order. So only disjoint files are sorted, and only by a key that cannot start again. |
| Refusing disorder while placing | Built first. Tiles that lacked an `--along` were told to sort their files. It is now raised after the grids are compared. |
| Any variable that two files share is a repeat | Not built. CMIP's fields each carry `ps`. So a repeat needs one source with all of the other's variables, and not only as `formula_terms`, since `ps` also has files of its own. |
| Any attribute that differs refuses a merge | Not built. Every restart has its own `history`. WRF's also has its own `START_DATE`, so a key with dates is not doubted. |
| A list of the attributes that date steps | Not built. A name that it lacked would lose steps. The list is of those that date the file, and a name that it lacks costs one `--attr`. |
| Every series that differs refuses a merge | Not built. A restart's results differ from its run's, and choosing between those is what `--overlap` is for. |
| A format for all dates in text | Not built. `strptime` has no year 0 or February 30, which MPAS writes, so ISO dates are compared by their fields. |

An append by order must give `--start`. That replaced the search of the stored values (`_repeats.py`) and the day-long records of appends.

## Remainders

In each, right and wrong use give the same files and the same options.

- **`--overlap` on a key that starts again, with no time, text, integer series or dated attribute to say so.** Three days of plain "hours" are also three runs of one day. Hours 0 to 18 and then 6 to 18
  "since launch" (ARR10) are also ARR4's restart that ends where its run did. The user has said that equal keys are one step, and the warning counts what is dropped.
  Beside `--from-name`, units that name a time of day are still refused. A float with no units that holds a day's number is like any result of a restart.
- **A key that is too coarse, and never shows it**: whole days for hourly files. Floats that are all equal do show it, by a last bit of over a second, and are refused.
- **Equal values in files that each have a variable of their own.** A constant field in two runs that wrote different variables is also the `ps` of CMIP's `ta` and `ua`.
- **Two runs of one step a file, with dates that alternate.** They are also one run whose files were given out of order.
- **Digits in a name that are no whole number**, such as `112000` for November 2000. They need `--name-format`.

## Two other faults of imports

**A plain HDF5 file came back with a dataset for each `phony_dim_N`,** so Veros could not read its restart. The import now notes which variables had no names for their axes, and the export
unlinks those dimensions and libnetcdf's anonymous types. Going by the name alone would have renumbered the real dimensions of a netCDF file that xarray has converted.
A file that was imported before has no such note, and must be imported again.

**A dataset of one NEMO tile took steps of another tile,** since no coordinate differed. The stored `DOMAIN_position_first` is now compared with the files'.

**Tests.** In `tests/transfer/`: `test_keys.py`, `test_restart_labels.py`, `test_plain_hdf5.py`, and `test_import_tiles.py::a_dataset_of_one_tile_takes_no_other_tile`.
