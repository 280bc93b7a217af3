# IMP6: a Zarr store's gaps became values

**Found by** an independent tester (a model), who read the fix of PUB11.

**How it showed.** Integers with the fill 0 and a leftover `_FillValue` of NaN lost their mask. That fix caused it.

**Cause.** The attribute was used as JSON gave it.

**Fix.** It counts only as an element of the array's type.

**Test.** `tests/transfer/test_zarr_fills.py`.
