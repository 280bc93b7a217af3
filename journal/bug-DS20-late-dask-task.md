# DS20: a Dask task that was given up overwrote later commits

**Found by** the independent review of `817c83f`.

**How it showed.** A frozen worker woke after the write had returned, and stored its chunk again.

**Cause.** A new variable's chunks were plain commits, by the array's id.

**Fix.** Each carries a [revision](one-commit.md) that holds only while the array has its hidden name.

**Tests.** In `tests/datasets/test_datasets.py`, `a_dask_task_that_was_given_up_cannot_overwrite_later_commits`.

**Cost.** A name's length more in each chunk's commit.

**Also.** An import that rewrites an array shares the longer copy with its own retry. One that woke after the retry had published it overwrote later commits.
Each slab of the copy now commits only while the stored array exists unwritten. Test: `test_repeats.py::an_import_that_wakes_after_its_retry_overwrites_nothing`.
