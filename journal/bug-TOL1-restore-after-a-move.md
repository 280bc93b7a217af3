# TOL1: closing a restored array left its source open

**Found by** an independent tester (a model).

**How it showed.** A dataset was moved aside, restored, and then deleted. After a `chmod` of the restored one, everyone still read its values from the snapshot.

**Cause.** A copy was joined only to a source that had already been deleted.

**Fix.** Every restore records its sources. See [which array a copy is](restored-identity.md).

**Test.** `security/test_restore_after_a_move.py`.

**Cost.** Until the moved array is deleted, its own mode guards its snapshots.
