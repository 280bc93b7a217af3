# DS84: a delayed append landed behind a later one that was made at once

**Found by** an independent tester of [DS61](bug-DS61-delayed-appends-shuffled.md)'s fix, by reading.

**How it showed.** Day 1 was appended with `compute=False`, and days 2 and 3 at once. The rows were 2, 3, 1.

**Cause.** Only delayed appends were numbered.

**Fix.** An append that is made while an earlier one of its thread waits takes a number too, and leaves a receipt. The earlier one then raises.

**Test.** `tests/datasets/test_given_values.py`: `a_delayed_append_does_not_land_behind_*`.

**Cost.** `to_zarr` would have kept a place for it. Here it must be computed before the next append.
