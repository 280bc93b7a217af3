# ADM15: an append committed after `unlock` had broken its lock

**Found by** an independent tester (a model).

**How it showed.** `unlock` said that a hung `write_dataset` was refused. It woke, and appended.

**Cause.** A group's lock belongs to a transaction of its own, on which the commit did not depend.

**Fix.** `Edit::ExpectLocked`, a new last variant, makes each such lock a condition: those for appending and publishing, a rewrite's, and a stage's. Asking just before the commit would have left a gap for a frozen process.

**Tests.** `tests/datasets/test_late_appends.py`: `an_append_is_refused_if_any_of_its_locks_is_broken`.

**Cost.** A write or an import whose locks went with its node's lease is refused too. An import keeps what it has copied, and resumes.
