# DS114: a backup that replaced nothing took a stray variable's attributes

**Found by** an independent tester of the Python package. The fix of [DS104](bug-DS104-restore-takes-a-strays-attributes.md) had missed it.

**How it showed.** As DS104, from a backup without `--overwrite`.

**Cause.** Only a restore that may replace arrays counted as one in place.

**Fix.** Without `--overwrite`, or with `--to`, the dataset keeps the attributes that it has, and the restore now warns of it. With `--overwrite` the old ones come back.
The first fix brought them back without it too, which was [DS117](bug-DS117-restore-without-overwrite-erases-attributes.md).

**Test.** `tests/restores/test_restores.py`: `a_backup_that_replaces_no_array_replaces_attributes_only_if_it_may`.

**Cost.** None.
