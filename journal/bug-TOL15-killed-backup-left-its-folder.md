# TOL15: a killed backup left its hidden folder for good

**Found by** an independent tester (a model).

**How it showed.** `.NAME.PID.partial` stayed. In a container the next attempt had the same pid, and failed on it. Exports left theirs too.

**Cause.** Only the writer removed it, and nothing told a dead writer's folder from a live one's.

**Fix.** `_unfinished.py` gives both a random name, and a lock file beside it. The next backup or export into that folder removes the user's own whose lock is free: at once for the same name, and after 12 idle hours for another,
since some file systems keep locks to one machine. It renames the folder first, so a writer that lives after all fails, and publishes nothing.

**Tests.** `tests/restores/test_killed_backup.py`.

**Cost.** One listing of the target's folder. What earlier releases left has no lock file, and stays.
