# XR36: a zip with backslashes imported no array

**Found by** an independent tester (a model), as a lead.

**How it showed.** The command exited with 0.

**Cause.** Zarr takes `v\zarr.json` for a stray file.

**Fix.** Such a zip is refused, with the remedy.

**Tests.** `tests/transfer/test_foreign_sources.py`.

**Cost.** None.
