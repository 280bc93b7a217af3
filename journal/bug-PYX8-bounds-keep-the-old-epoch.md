# PYX8: new bounds kept the numbers of another epoch

**Found by** an independent tester (a model).

**How it showed.** After `encoding=` or `drop_encoding()`, a climatology's bounds were 100 years off.

**Cause.** Undecoded bounds were converted only if they were stored already.

**Fix.** New ones are counted again from the date that their time gets. If their own date is unknown, they must enclose their time.

**Tests.** `tests/datasets/test_other_labels.py`: `new_bounds_follow_their_time_*`.

**Cost.** Converted bounds are stored as doubles.
