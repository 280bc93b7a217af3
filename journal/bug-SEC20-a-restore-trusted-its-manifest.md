# SEC20: an operator's restore trusted a user's manifest

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A user who edited their backup, and had an operator restore it, could replace another user's array, make one in another's name or group, or have any file
that the operator may read loaded into their own array.

**Cause.** The names, owners and files in a manifest were used with the operator's rights.

**Fix.** The manifest's owner is taken from the open file. Unless that is an operator, the restore makes and replaces only that user's arrays, in that user's groups, from
that user's plain files beside the manifest (`_backups.py`).

**Tests.** `security/test_strangers.py`: `test_an_operator_restores_from_a_users_folder_*`.

**Cost.** A backup of all that has been given to an ordinary user must be given back with `chown` before it is restored.
