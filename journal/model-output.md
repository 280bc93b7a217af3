# Which wrong values did import and export give for a model's real output?

Five kinds were found by feeding the pool files with traits from public bug reports. Each exited 0.

| Kind | Cause | Cure |
|---|---|---|
| Bounds in plain `days` kept each file's own date: time 380.5 had [0, 31]. | Bounds inherited their time's units only if they had none. | One function, `_bounds.units_and_calendar`, for joins, appends, dropped coordinates and `write_dataset`. Own units that name no date take the coordinate's date. |
| `--along y --along x` joined along `x`. | argparse keeps the last value. So did `--set`, and clap for a `--pool` on both sides of the subcommand. | Each refuses a second value. |
| Times as text were joined repeated and out of order. | Only numbers with `since` counted as times. `datetime64` in Zarr did not either. | Text is read as a date, and checked like a number. |
| A Zarr export lost the fill of characters. | xarray cannot open format 3 if fixed-width text has a `_FillValue`, so it was left out. | Such a dataset is written in format 2. |
| One exported variable had no coordinates. Nor had a subgroup those that it inherits. | An export was the arrays under a name. | It follows dimensions and the CF attributes outwards, at the same version. |

## Options that were not taken

**Bounds.** To treat any variable called `time_bnds` as bounds would also mend files that lack the `bounds` attribute. That is a guess from a name, and by CF such a
variable is a duration, so it was left.

**Text times.** To count all text along the dimension as a label would refuse files whose notes or flags repeat. To add text to the numeric times would weaken the check,
since steps differ if any label does, and CAM stores the date on which each file was written. So text counts only if all of it reads as dates, and no numeric time is there.

**The fill of text**, tried with xarray 2026.9 and Zarr 3.1:

| In the store | xarray reads | Import reads |
|---|---|---|
| Format 3, `_FillValue` in base64 | Raises | |
| Format 3, `missing_value` | Blanks, unmasked | |
| Format 3, a hidden attribute | Blanks, unmasked | Could be right |
| **Format 2** | Masked | Right |

**One variable.** To pin the whole dataset would be simpler, but the export would then fail for any unreadable neighbour. It pins only what it needs, and looks again
afterwards whether that has changed.

## Wrong guesses

- The first version of each fix missed part of its kind, as a [trial](trial-of-groups.md) showed: `weeks`, coordinates named by a path, and several forms of text.
- `01/28/2001` was first also read as the first day of month 28, which hid a wrong order. A reading that is no date is now dropped.
