# SHR9: `diff` missed the dimensions of groups

**Found** by an independent tester (a model). It found no difference if a subgroup had a `time` of its own, or a dimension was unlimited or unused on one side.

**Cause.** It compared only the attributes of groups.

**Fix.** It compares the dimensions that an export would write, from `Dataset.dimensions`, but for those that a line about an array has shown.

**Cost.** None.

**Test.** `restores/test_diff.py::test_shr9_*`.
