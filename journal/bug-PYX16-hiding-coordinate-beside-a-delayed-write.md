# PYX16: a subgroup's new coordinate relabelled delayed values

**Found by** an independent tester (a model).

**How it showed.** A delayed region landed upside down, and a delayed rewrite showed old values under new labels.

**Cause.** A coordinate that hides an inherited one is a new array, which no check watched.

**Fix.** It counts as a replacement of the inherited one. A write that kept that one looks for a new, different one before it commits.

**Tests.** `tests/datasets/test_other_labels.py`: `a_subgroups_new_coordinate_*`.

**Cost.** One lookup for each kept coordinate and each subgroup that is written.
