# DS110: an operator's lost array stopped the backup of all

**Found by** an independent tester of the Python package.

**How it showed.** After three disks were lost, `saltpan backup /` raised `RangeLost` for one array of the operator's own, and saved nothing of anybody's.

**Cause.** [SEC12](bug-SEC12-backup-of-all.md)'s fix left out only other users' arrays that could not be saved.

**Fix.** Such an array is left out and named whoever owns it, and the command exits with 1. A backup by name, of arrays that have one owner, holds up nobody else. It still raises `RangeLost` and leaves no folder,
so it can be run again when a disk returns. `Unavailable` for one's own array still stops a backup, since that passes.

**Test.** `tests/restores/test_restores.py`: `an_operators_lost_array_stops_no_backup_of_the_rest`.

**Cost.** Such a backup raises `OSError` in place of `RangeLost`, and a second try needs a new folder.
