# PYX5: an append overwrote a ragged array's counts

**Found by** an independent tester (a model).

**How it showed.** Stored measurements went to other drifters.

**Cause.** Only variables that others name counted as labels.

**Fix.** In an append, so do those with a `cf_role` or with positions. Counts cannot come together with their samples, since an append lengthens one dimension.

**Tests.** `tests/datasets/test_meanings.py`: `a_contiguous_ragged_array_*` and `an_append_to_an_indexed_ragged_array_*`.

**Cost.** A contiguous ragged array takes two appends.
