# FIL1: a mounted subgroup lacked its times

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Beside appends, about one open in 20 of a subgroup's file had neither `time` nor its bounds.

**Cause.** The lengths of the coordinate and of the variable came from separate lookups, before any version was pinned.

**Fix.** The group, and the arrays of the groups above it, are one listing. Coordinates of any length are pinned, and lengths are compared afterwards. See [pinning a tree](pinning-a-tree.md).

**Test.** `transfer/test_mount.py::test_a_subgroup_keeps_its_times_beside_appends`.

**Cost.** A lookup lists all the arrays that the groups above have of their own.
