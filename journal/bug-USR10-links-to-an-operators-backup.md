# USR10: links passed an operator's backup off as a user's

**Found by** an independent tester (a model).

**How it showed.** An operator restored a user's folder of symbolic links to an old backup of the pool, and so reverted another user's array.

**Cause.** The author was the manifest's owner, after following links.

**Fix.** For an operator, the folder and every link on the way must belong to the manifest's owner or to an operator. The path is compared with the file that was really opened. The manifest's checksums bind the other files.

**Tests.** `tests/security/test_replaced_arrays.py`: `a_user_cannot_pass_an_operators_backup_off_as_their_own`.

**Cost.** An operator whose own backup is reached through a user's link must give its real path, which the error names.
