# XR3: a subgroup that was named by its path ignored what it inherits

**Found by** an independent tester (a model).

**How it showed.** A write to `ocean/fc` with reversed latitudes relabelled the group's stored variables. With `group=` it raised.

**Cause.** The top of the dataset was taken from the call's arguments. Only indexes were looked for there.

**Fix.** It is `root_of` the name. Inherited indexes, other coordinates and bounds are compared by the code that compares a group's own: [what labels a value](what-labels-a-value.md). So a region can now lie along an inherited index.

**Tests.** `tests/datasets/test_meanings.py`: `a_group_that_is_named_by_its_path_*`, `a_variable_that_is_named_alone_*`, `a_region_finds_its_place_*`.

**Cost.** A look-up in each group above, for each given label that the group lacks.
