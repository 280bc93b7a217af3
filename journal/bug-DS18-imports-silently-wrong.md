# DS18: Imports that were silently wrong or incomplete

**Found by** the independent review of `817c83f`.

**Seen.** A resumed import kept the old values of corrected stores. `drop="time_bnds"` dropped `time`. A classic file that lacked
less than its padding read as zeros. A Zarr variable without its metadata was left out. A variable that stops short of an inner
unlimited dimension was displaced.

**Cause.** Five separate ones: a key of the top folder alone, `in` on a string, an estimate of the length, Zarr's silence about
such folders, and a bug of libnetcdf.

**Fix.** The plan has a fingerprint of every file. A string is one name. `_classic.py` reads the header's offsets. A folder with
chunks or metadata that is no member, or a lost file that the consolidated metadata lists, is an error. Such variables are read by
lines.

**Tests.** One for each in `test_datasets.py`, and `a_classic_file_needs_*` and `a_zarr_variable_that_has_lost_*` in
`test_files.py`.

**Cost.** A variable that was deleted from a store, but not from its consolidated metadata, needs `--drop`.
