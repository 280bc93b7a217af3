# XR2: a write was committed under other attributes than it was encoded by

**Found by** an independent tester (a model).

**How it showed.** An append or a region crossed a change of `units` or `scale_factor`. 2000-03-01 read as 1900-03-02, and 25 as 2.5.

**Cause.** The commit depended on the arrays' lengths, and not on their attributes.

**Fix.** Every array that a write encodes for or compares with is checked again, and is a condition of the commit: [what a plan has read](what-a-plan-has-read.md).

**Tests.** `tests/datasets/test_crossed_meanings.py`: `no_value_is_committed_under_other_attributes`, `the_attributes_must_stay_*`; `test_crossed_histories.py`.

**Cost.** One more look-up for each variable.
