# KN4: an old rank deleted the finished job's snapshot

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A rank froze inside `delete_snapshot`. The job restarted, made the snapshot anew and finished. The rank woke and deleted it.

**Cause.** Only revisions took conditions. For other changes the fence was tried in one log entry, and the change sent in another.

**Fix.** `Command::CatalogIf` carries conditions for any change to the catalog, and checks them in each entry that works on it.

**Test.** `jobs/test_fence.py`, and `every_kind_of_change_is_refused_by_its_condition` in the directory's tests.

**Cost.** One new kind of log entry. Such a change now takes one entry, where it took two.
