# OTL4: a user's backup could claim the name of another's jobs

**Found by** an independent tester (a model).

**How it showed.** A user edited their backup to name `.jobs-UID` of another. After an operator had restored it, that user could run no job.

**Cause.** The check of what a backup's author could have made lacked the directory's rule of reserved names.

**Fix.** It has that rule.

**Tests.** `tests/restores/test_backups_of_several_users.py`.
