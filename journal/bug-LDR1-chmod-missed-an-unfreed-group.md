# LDR1: `chmod` just after a large restore left snapshots open

**Found by** an independent tester (a model), in trying the fix of [OPR3](bug-OPR3-a-reused-name-inherited-an-unfreed-group.md).

**How it showed.** 40,000 arrays were restored in place, and one was at once closed, overwritten and opened again. Its old values stayed readable in a snapshot.

**Cause.** An old array becomes a form of its heir only as it is freed. Until then the leader held back a change of owner, but not of mode or Unix group.

**Fix.** It holds back every change of permissions.

**Test.** `groups/test_unfreed_groups.py::a_secret_that_is_overwritten_just_after_a_replacement_stays_closed`.

**Cost.** Such a `chmod` waits as OPR3's changes do.
