# DS50: a tree relabelled the groups that it left out

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A tree's root holds only the depths `[1, 2]`, which its groups inherit. `write_datatree(mode="a")` added a group with depths `[3, 4]`. It succeeded, and every stored group then lay at `[3, 4]`.

**Cause.** Each group was planned alone. The root gave only a coordinate, which is how a user says that they mean to relabel.

**Fix.** A group's plan counts the variables that the tree gives the groups below it. Its coordinates are then kept or replaced by the rules of [DS14](bug-DS14-writes-relabel-data.md) and [DS48](bug-DS48-labels-change-before-the-commit.md).

**Tests.** In `tests/datasets/test_crossed_labels.py`, `a_tree_does_not_relabel_*` and `trees_that_cross_*`.

**Cost.** None beyond theirs.
