# DS90: a lost scratch array still stopped a colleague's restore

**How it showed.** A node is lost, and with it the bytes of a scratch array. Its owner and an operator can restore their snapshot. Another user's restore of it with `--to` raised `RangeLost`, and gave them none of the protected arrays beside it. Nothing was lost or changed.

**Found by** an independent tester of [DS89](bug-DS89-lost-scratch-stops-a-restore.md)'s fix, which did not cause it.

**Cause.** Another user's array is copied, not shared. `_reflink` in `housekeeping.py` then read the lost bytes, before DS89's exception was reached.

**Fix.** Such a scratch array is left out, with a warning, and is not among the names that are returned. A copy must not show zeros for what was lost.
It still raises `RangeLost` if nothing else is to be restored, or if the array was to replace another, which would otherwise stay and look restored.

**Test.** `tests/restores/test_restores.py`: `a_lost_scratch_array_stops_no_restore_by_a_colleague`.

**Cost.** The colleague gets none of that array, although some of its bytes may be sound. They can still read those from the snapshot.
