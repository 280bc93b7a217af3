# OTL3: the backup of a user's snapshot lacked an array in silence

**Found by** an independent tester (a model).

**How it showed.** A user's snapshot leaves out arrays that are closed to them. Its backup ended with 0 and named nothing, where a backup of the live group names them and fails.

**Cause.** The list of what is left out came only from the snapshot that the backup takes itself.

**Fix.** A live array that was in one of the snapshot's groups at its version, and that it lacks, is named. One that has been deleted since is not.

**Tests.** `tests/restores/test_backups_of_several_users.py`.
