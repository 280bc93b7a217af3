# XR21: a gathered or ragged variable was exported without what places its values

**Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it.

**How it showed.** `export --variables` left out a gathered variable's latitudes, and a ragged one's counts.

**Cause.** Exports had a short list of their own of the attributes that name variables. And nothing names a ragged array's counts: they name its dimension.

**Fix.** They use `_cf.named`, follow the dimensions that `compress` names, and take the counts, indexes and station ids of each dimension in use.

**Tests.** `tests/transfer/test_export.py`: `a_variable_is_exported_with_what_places_*`.

**Cost.** Such files have more variables.
