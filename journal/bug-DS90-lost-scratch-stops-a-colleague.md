# DS90: a lost scratch array still stops a colleague's restore

**Open.**

**How it shows.** A node is lost, and with it the bytes of a scratch array. Its owner and an operator can restore their snapshot. Another user's restore of it with `--to` raises `RangeLost`, and gives them none of the protected arrays beside it. Nothing is lost or changed.

**Found by** an independent tester of [DS89](bug-DS89-lost-scratch-stops-a-restore.md)'s fix, which did not cause it.

**Cause.** Another user's array is copied, not shared. `_reflink` in `housekeeping.py` then reads the lost bytes, before DS89's exception is reached.

**A fix to try.** Leave such a scratch array out, with a warning. A copy must not show zeros for what was lost.

**Test.** `tests/regressions/test_restores.py`: `a_lost_scratch_array_stops_no_restore_by_a_colleague`.
