# DAT2: a new `history` refused region writes

**Found by** an independent tester (a model).

**How it showed.** Four writers that noted their progress in an attribute lost 22 of 48 writes. No release had it.

**Cause.** The fix of XR2 made every commit depend on its arrays' whole entries.

**Fix.** Only appends and new variables do. An overwrite compares under its locks, for which a conversion must wait.

**Tests.** `tests/datasets/test_crossed_meanings.py`: `a_region_holds_a_conversion_up_*`.

**Cost.** An append is still refused by any attribute that changes in the moment before its commit.
