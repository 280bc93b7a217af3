# DS112: an append with `--drop` was refused if the dataset had bounds without their coordinate

**Found by** an independent tester of the Python package.

**How it showed.** A dataset had `lat`'s bounds, but `lat` had been deleted. `import --append --drop lat` raised: "'lb' has units 'degrees_north', not None".
Also, xarray opened a snapshot without a purged variable in silence.

**Cause.** [DS101](bug-DS101-silent-gaps-in-transfers.md)'s fix gives the files' bounds the units of a coordinate that is dropped. The stored bounds had never got them. Its warning was only in exports and restores.

**Fix.** An append takes stored bounds that have no units to have those that the first file's were given. Times are still refused, since they could not be converted. Opening a snapshot in xarray warns.

Handing down only the units of times would have been shorter. But bounds in metres would then be joined in silence to bounds in kilometres.

**Tests.** `tests/transfer/test_file_values.py`: `files_are_appended_without_a_coordinate_*`, `bounds_that_may_be_in_other_units_*`. `tests/restores/test_restores.py`: `what_was_purged_from_a_snapshot_is_named[open]`.

**Cost.** Units that were deleted with their coordinate cannot be checked. Opening a named snapshot in xarray takes one more call.
