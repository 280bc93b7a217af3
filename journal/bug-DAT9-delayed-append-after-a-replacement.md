# DAT9: a delayed append followed the rows of another dataset

**Found by** an independent tester (a model).

**How it showed.** Month 3 was to follow [1, 2]. After `mode="w"` the months were [10, 11, 12, 3].

**Cause.** Any array of the same name that was no shorter passed, since another append may rewrite a variable.

**Fix.** An index that was replaced must have the same units, and the same last labels at the call's length. A dimension with no index has nothing to compare, so only its length counts.

**Tests.** `tests/datasets/test_crossed_meanings.py`: `a_delayed_append_needs_the_rows_*[replaced]`.

**Cost.** One small read at the call.
