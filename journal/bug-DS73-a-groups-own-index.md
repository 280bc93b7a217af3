# DS73: a tree ignored a stored group's own index

**Found by** an independent tester of the clients and connectors.

**How it showed.** A root and a group each had a copy of `lat`, which `open_datatree` shows as one. The tree was reversed and written back with `mode="a"`. The group's values were reversed, and its `lat` was not.

**Cause.** A group was planned without the indexes that it inherits. A new variable with a flat name, such as `air/temp`, was likewise compared with the root's index alone.

**Fix.** A group is given each inherited index of which it has a stored copy, to keep or replace by the usual rules. A flat name is compared with its group's index.

**Tests.** `tests/datasets/test_given_values.py`: `a_tree_does_not_put_values_at_a_groups_old_labels`, `a_new_variable_does_not_land_at_a_groups_other_labels`.

**Cost.** None.
