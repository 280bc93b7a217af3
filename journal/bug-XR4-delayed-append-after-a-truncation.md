# XR4: a delayed append outlived a truncation

**Found by** an independent tester (a model).

**How it showed.** Month 13 was delayed, and the run was cut to 6 months. The months became 1 to 6 and 13.

**Cause.** The task planned the append anew, and kept no condition of the call.

**Fix.** The commit needs no truncation since the call's version, and at least the call's lengths. The lengths cover a restore or `mode="w"`, which give new arrays.

**Tests.** `tests/datasets/test_crossed_meanings.py`: `a_delayed_append_needs_the_rows_*`.

**Cost.** None.
