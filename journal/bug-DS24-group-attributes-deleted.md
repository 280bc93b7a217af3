# DS24: deleting a variable deleted other groups' attributes

**Found by** the independent review of `817c83f`.

**How it showed.** The root's attributes went with the first variable of an imported tree.

**Cause.** Only that variable carried the groups that have no variables.

**Fix.** Every variable carries them. Datasets that were imported earlier stay as they are.

**Tests.** In `tests/datasets/test_datasets.py`, `deleting_a_variable_keeps_the_attributes_of_other_groups`.

**Cost.** A copy of those attributes in the directory for each variable.
