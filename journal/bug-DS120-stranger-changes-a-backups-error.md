# DS120: a stranger's array changed how a backup of lost bytes failed

**Found by** an independent tester, with the record checker's seed 4243. The fix of [DS110](bug-DS110-lost-array-stops-a-backup.md) had caused it.

**How it showed.** A dataset had lost bytes, and another user had an array under its name. Its owner's backup raised `OSError` in place of `RangeLost`, and left a folder without the lost arrays.

**Cause.** With several owners, whatever was left out gave `OSError`.

**Fix.** The caller's own lost array gives `RangeLost`. The others' arrays are still saved first, as DS110 needs, and the error says that the folder has all but that one.

**Test.** `a_backup_of_ones_own_lost_array_raises_range_lost_beside_a_strangers`, in `tests/restores/test_restores.py`.

**Cost.** The folder is still there, so trying again takes a new one.
