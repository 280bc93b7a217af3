# DS12: An empty name destroyed data

**Found by** the independent review of `817c83f`.

**Seen.** `truncate "" 1 --along time` cut every dataset. `restore --to ""` replaced the live arrays, and `restore ""` all of
them.

**Cause.** The empty string stood for everything, or for the default.

**Fix.** The commands that Python serves refuse any empty argument. `truncate` and a restore's `to` also refuse it, and `/`, when
called from Python.

**Tests.** `test_datasets.py`: `an_empty_name_from_*`. `test_files.py`: `an_empty_name_restores_nothing`.

**Cost.** The default of `to` is `None`. For all arrays, a command takes `/`.
