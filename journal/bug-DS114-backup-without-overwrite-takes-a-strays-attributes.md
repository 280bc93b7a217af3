# DS114: a backup that replaced nothing took a stray variable's attributes

**Found by** an independent tester of the Python package. The fix of [DS104](bug-DS104-restore-takes-a-strays-attributes.md) had missed it.

**How it showed.** As DS104, from a backup without `--overwrite`.

**Cause.** Only a restore that may replace arrays counted as one in place.

**Fix.** Any restore under the old names does. One with `--to` into another dataset keeps that one's attributes, and now warns of it.

**Test.** `tests/regressions/test_restores.py`: `a_backup_that_replaces_nothing_brings_its_attributes_back`.

**Cost.** Such a restore changes the global attributes in the variables that stay, although it replaces no array.
