# PUB10: classic and Zarr exports dropped an enum's labels

**Found by** an independent tester (a model).

**How it showed.** The file had only the integers.

**Cause.** Those formats have no enums.

**Fix.** They get CF's `flag_values` and `flag_meanings`. A mounted file still has only the integers.

**Tests.** `tests/transfer/test_awkward_sources.py`: `an_export_keeps_an_enums_labels`.

**Cost.** None.
