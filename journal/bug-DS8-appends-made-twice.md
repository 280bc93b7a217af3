# DS8: appends were made twice

**Found by** the independent review of `817c83f`.

**How it showed.** By a delayed append that Dask ran again, and by an appending import that was killed after its commit and run again. Repeated times went unnoticed unless their variable had the dimension's name.

**Cause.** Nothing that was committed with the rows said so. The check of times was skipped without a coordinate.

**Fix.** The [revision](one-commit.md) leaves a receipt. Any time along the dimension is checked.

**Tests.** In `tests/datasets/test_datasets.py`, `a_delayed_append_is_made_once_*`, `an_appending_import_that_is_killed_and_run_again_appends_once` and `a_time_that_comes_twice_is_turned_down_whatever_its_name`; `test_one_commit.py`.

**Cost.** Files whose only time variable repeats now need `--allow-repeats`. See also [one commit](one-commit.md#what-it-cost).

**Also.** Without times, an import's receipt vouched for any rows in its place, so files that had been cut off again were skipped. The values are now compared, and if they
differ the run raises once. Test: `test_repeats.py::a_receipt_does_not_vouch_for_other_rows_in_the_same_place`. A kill after the receipt is deleted is [DS41](bug-DS41-import-killed-as-it-ends.md).
