# OTL5: a refused restore blocked the names of jobs

**Found by** an independent tester (a model).

**How it showed.** A restore that was refused, or that took one array of a whole pool's backup, left markers under every user's job names.

**Cause.** The markers were made first, and for all jobs of the backup.

**Fix.** They are made when only the commit is left. A part of a backup marks only the jobs of its arrays' owners.

**Tests.** `tests/restores/test_backups_of_several_users.py`.
