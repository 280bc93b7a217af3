# PYX7: a flat name hid a subgroup's coordinate

**Found by** an independent tester (a model).

**How it showed.** A new, reversed `fc/lat` turned the stored `fc/temp` upside down.

**Cause.** Only a write to the subgroup itself looked for what it inherits.

**Fix.** A new variable must match the one that its group's variables have used under that name.

**Tests.** `tests/datasets/test_other_labels.py`: `a_flat_name_hides_no_inherited_coordinate_*`.

**Cost.** To give a whole subgroup other labels, use `group=`.
