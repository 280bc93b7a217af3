# LBL4: missing bounds were refused or filled in

**Found by** an independent tester (a model).

**How it showed.** A rolling mean in a `noleap` calendar was refused. Under another epoch, missing bounds became the old one.

**Cause.** The fix of PYX8 decoded them, and model calendars have no missing time.

**Fix.** They are shifted and scaled as numbers.

**Tests.** `tests/datasets/test_other_labels.py`: `bounds_that_are_no_times_*` and `missing_bounds_stay_missing`.

**Cost.** None.
