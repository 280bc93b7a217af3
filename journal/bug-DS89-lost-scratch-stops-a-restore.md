# DS89: one lost node stopped the restore of a snapshot that had a scratch array

**How it showed.** A node was lost, and with it the bytes of a scratch array. `restore --snapshot` then raised `RangeLost`, and put back none of the protected arrays beside it.

**Found by** an independent tester of the last fixes.

**Cause.** The fix of DS71 lets no copy with lost bytes replace an array. But a scratch array has one copy, so that is its ordinary state after a single loss.

**Fix.** A scratch array may replace a scratch array all the same, and the restore warns of it. Reading its lost bytes raises `RangeLost`. It still does not replace a protected one.

**Test.** `tests/restores/test_restores.py`: `a_lost_scratch_array_stops_no_restore`.

**Cost.** A scratch array that was computed again after the loss has to be computed once more after the restore.
