# REP9: a served array's own `zarr.json` did not mask an infinite `missing_value`

**Found** by an independent tester (a model). A subgroup that was opened by its own URL gave -inf for NaN.

**Cause.** That document is strict JSON, in which infinity is text.

**Fix.** There the infinity becomes the fill value, and a finite fill value a missing one. An array with both infinities is left out of format 3, by name.

**Cost.** None.

**Test.** `serving/test_decoding.py::test_rep9_*`.
