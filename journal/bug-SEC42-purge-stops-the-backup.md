# SEC42: one user's purge stopped the backup of all

**Found by** an independent tester of the operator's tools.

**How it showed.** A user overwrote and purged an array during the nightly backup, which failed and left no folder. If they purged it just before, the backup lacked it, with no word.

**Cause.** Reading the purged version raised `Unavailable`, which was not among the reasons to leave an array out. And a snapshot kept no note of what was purged from it.

**Fix.** It is one now, if the pool still answers. The command names the array, and exits with 1. It does the same for the names that were purged before it began, which a snapshot now keeps until it is deleted.

**Tests.** `tests/restores/test_restores.py`: `a_purge_does_not_stop_the_backup_of_all` and `a_backup_names_what_was_purged_*`.

**Cost.** An outage that ends just then leaves another user's array out too, by name. Format 6 has those names, for which the snapshot's owner pays, and protocol 5 has a question for them. Purges by formats 3 to 5 left none.
