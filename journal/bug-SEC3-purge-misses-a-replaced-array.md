# SEC3: `purge` missed an array that had been replaced

**Found by** the independent review of `817c83f`.

**How it showed.** Another user still read it from a snapshot. Also called DS7 and DIR5.

**Cause.** It was deleted under a name in `.staging/`, and `purge` matched the last name.

**Fix.** The [revision](one-commit.md) deletes it under its real name, and `purge` also matches the names that snapshots have.

**Tests.** `purge_reaches_an_array_that_was_replaced` in `tests/datasets/test_datasets.py` and `test_security.py`; in `test_directory.py`, `purging_a_name_takes_back_an_array_that_was_replaced`.

**Cost.** None.
