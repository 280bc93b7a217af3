# SEC42: one user's purge stopped the backup of all

**Found by** an independent tester of the operator's tools.

**How it showed.** A user overwrote and purged an array during the nightly backup, which failed and left no folder.

**Cause.** Reading the purged version raised `Unavailable`, which was not among the reasons to leave an array out.

**Fix.** It is one now, if the pool still answers. The command names the array, and exits with 1.

**Tests.** `tests/regressions/test_restores.py`: `a_purge_does_not_stop_the_backup_of_all`.

**Cost.** An outage that ends just then leaves another user's array out too, by name.
