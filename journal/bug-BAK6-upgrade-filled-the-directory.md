# BAK6: an upgrade filled the directory

**Found by** an independent tester (a model).

**How it showed.** After the upgrade of a healthy pool, another user's overwrite and the operator's snapshot raised `NoSpace`.

**Cause.** That of [BAK7](bug-BAK7-upgrade-outgrew-the-voters.md), with a result that the voters could still load.

**Fix.** The plan compares the converted directory with the room that the voters recorded, by the running directory's own rules. Every user must have an eighth to spare, and a snapshot of all must fit. Otherwise it changes nothing, and names the memory that is enough.

**Tests.** `tests/operations/test_upgrade_limits.py`, on a pool that `1b35f8d7` wrote. It follows the advice, and then writes.

**Cost.** Such a pool needs more memory, or fewer arrays, before it can be upgraded. So does one with a user who was near their limit already. Groups are no lighter than they were.
