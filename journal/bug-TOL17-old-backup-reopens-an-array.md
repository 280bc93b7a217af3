# TOL17: a copy from a backup of 0.2 was more open than its original

**Found by** an independent tester (a model).

**How it showed.** `restore --backup OLD --to trial` gave mode 644 to an array that had been closed since.

**Cause.** Such a backup names no pool, and was taken for another pool's.

**Fix.** It is held to the arrays of its names, like one whose arrays have been replaced.

**Test.** `restores/test_manifests.py::test_a_copy_from_an_old_backup_is_as_closed_as_its_namesake`.
