# BAK8: a variable that was restored beside itself got other labels

**Found by** an independent tester (a model).

**How it showed.** `ocean/temp` of 2000 was saved alone. Restored as `ocean/temp_old`, it read at 2050.

**Cause.** Labels that were not saved were checked only for a variable that kept its name.

**Fix.** They are checked under any name. Those of another dataset cannot be, so that restore raises. The model in `tests/trees` had the same gap.

**Tests.** `tests/restores/test_restored_coordinates.py`: `labels_that_were_not_saved_count_*`.

**Cost.** Restore outside the dataset, and move the variable in.
