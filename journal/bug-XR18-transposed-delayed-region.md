# XR18: a delayed region landed transposed

**Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it.

**How it showed.** Two axes exchanged their names between the call and `compute()`.

**Cause.** As for [XR2](bug-XR2-write-under-other-units.md).

**Fix.** The names of the axes are checked with the attributes.

**Tests.** `tests/datasets/test_crossed_meanings.py`: `no_value_is_committed_under_other_attributes[*-dims]`.

**Cost.** None beyond XR2's.
