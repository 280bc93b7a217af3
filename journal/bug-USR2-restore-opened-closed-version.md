# USR2: a restore opened a version that was closed

**Found by** an independent tester (a model).

**How it showed.** `restore --snapshot --to` gave mode 644 to a version that had been purged, or overwritten while it was closed.

**Cause.** The restore asked only for the original's present mode. Readers must pass two more checks.

**Fix.** The directory lists all the permissions that guard a version, and `housekeeping/_copy_rights.py` narrows every copy by them: in place or not, from a snapshot or from a backup of the same pool.

**Tests.** `tests/security/test_replaced_arrays.py`: `a_restore_does_not_open_a_version_that_is_closed`, `a_copy_from_a_backup_is_as_closed_as_its_original_is_now`.

**Cost.** A restore in place can leave an array more closed than it was. It warns then.
