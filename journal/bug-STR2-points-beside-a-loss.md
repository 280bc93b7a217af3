# STR2: `vindex` called whole points lost

**Found by** an independent tester (a model).

**How it showed.** Once any byte of an array was lost, every point raised `RangeLost`.

**Cause.** It declared the whole array.

**Fix.** After that error the points are halved until the range round each part has no loss. One transaction reads all those ranges.

**Tests.** `tests/transactions/test_needless_refusals.py`: `points_beside_lost_bytes_*` and `points_on_both_sides_*`.

**Cost.** None for an array without losses.
