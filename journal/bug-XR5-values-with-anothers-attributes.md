# XR5: one writer's values stayed with another's global attributes

**Found by** an independent tester (a model).

**How it showed.** Two `mode="a"` overwrites crossed. The values were A's, and `source` said B.

**Cause.** Attributes that were as given when the write was planned were neither set nor made a condition.

**Fix.** `changes_groups` is gone. Every write but `r+` merges its attributes at the commit.

**Tests.** `tests/datasets/test_crossed_meanings.py`: `a_write_sets_the_global_attributes_*`.

**Cost.** Such a write takes the group's publishing lock, and one more listing.
