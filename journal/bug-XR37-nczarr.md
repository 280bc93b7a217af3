# XR37: an NCZarr store's scalars got an axis, and its records became attributes

**Found by** an independent tester (a model), as a lead.

**How it showed.** A scalar had the shape (1,), every variable had `_nczarr_*`, and a float32 `scale_factor` became a double.

**Cause.** It was read as a plain Zarr store.

**Fix.** The reader knows libnetcdf's scalars, hides its records, and takes the attributes' types from them.

**Tests.** `tests/transfer/test_foreign_sources.py`.

**Cost.** None.
