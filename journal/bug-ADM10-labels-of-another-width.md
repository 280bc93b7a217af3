# ADM10: a restore passed labels of characters whose width had changed

**Found by** an independent tester (a model).

**How it showed.** Dover's level read as Aberdeen's, and "ssp1" was taken for "ssp126".

**Cause.** Labels of another shape were taken not to apply. But the width of strings is no dimension of a variable.

**Fix.** Another width, number of axes or order of axes makes them other labels. A restored variable's bounds, grid mapping and formula terms are compared too.

**Tests.** `tests/restores/test_restored_coordinates.py`: `labels_of_characters_are_compared_*`, `a_restored_variable_needs_all_*`.

**Cost.** The same names at another width are refused as well.
