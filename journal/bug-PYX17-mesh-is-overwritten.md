# PYX17: a new variable overwrote the stored mesh

**Found by** an independent tester (a model).

**How it showed.** So it did the formula terms of bounds, and names that are kept as characters.

**Cause.** What a label labels was found by its dimensions alone.

**Fix.** The attributes that name it are followed, to any depth.

**Tests.** `tests/datasets/test_other_labels.py`: `a_label_with_a_dimension_of_its_own_*`.

**Cost.** None.
