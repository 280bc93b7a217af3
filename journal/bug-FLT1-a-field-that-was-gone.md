# FLT1: the backup of a snapshot crashed if an array was newer

**Found by** an independent tester (a model).

**How it showed.** `backup --snapshot` raised `AttributeError`, for a few minutes of the history.

**Cause.** The fix of OTL3 read a field that another change had removed at the same time.

**Fix.** The bindings give `placed_at`.

**Tests.** `tests/restores/test_backups_of_several_users.py`.
