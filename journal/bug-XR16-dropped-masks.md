# XR16: masked values were stored as what lay under their masks

**Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it.

**How it showed.** It happened to an assigned list or Dask array, in `write_from`, in a block of `write_dataset`, and for any array with no `_FillValue`.

**Cause.** One path filled masks, for one kind of value. The others cast.

**Fix.** `_masks.plain` serves assignments and `write_from`, and the codec serves blocks. A masked value becomes `_FillValue`, `missing_value` or NaN. With none of those it raises. A view is a plain NumPy array, and follows NumPy.

**Tests.** `tests/transactions/test_assignments.py`: `a_masked_value_never_reads_*`; `tests/datasets/test_changed_values.py`: `the_masked_values_of_a_block_*`.

**Cost.** An assigned list is passed over once more.
