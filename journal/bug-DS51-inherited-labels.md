# DS51: a write to a group ignored the labels that it inherits

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A group's variables take their depths from the root. A region with `group=` and other depths was stored as if they were the same.
An append or a new variable gave the group an index of its own, which relabelled its stored values.

**Cause.** A write to a group looked at nothing above it.

**Fix.** An index that the group lacks is compared with the nearest one above, if that labels values which are to stay. It is [a condition of the commit](bug-DS48-labels-change-before-the-commit.md) too.
A stranger's array has no say, nor has one that the writer cannot read.

**Tests.** In `tests/datasets/test_crossed_labels.py`, `a_write_to_a_group_needs_*` and `a_group_may_get_labels_*`.

**Cost.** One more read for each such index. To give a group other labels than it inherits, write that coordinate alone, or with all that it labels.
