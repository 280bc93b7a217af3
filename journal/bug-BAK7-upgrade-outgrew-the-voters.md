# BAK7: an upgrade outgrew the voters

**Found by** an independent tester (a model).

**How it showed.** A healthy pool with 12,000 names of nine parts upgraded with no warning, and its voters were then killed at every start.

**Cause.** Each prefix becomes a group, and nothing compared the result with the memory.

**Fix.** The plan compares the converted directory with the room that the voters recorded, by the running directory's own rules. Every user must have an eighth to spare, and a snapshot of all must fit. Otherwise it changes nothing, and names the memory that is enough.

**Tests.** `tests/operations/test_upgrade_limits.py`, on a pool that `1b35f8d7` wrote. It follows the advice, and then writes.

**Cost.** Such a pool needs more memory, or fewer arrays, before it can be upgraded. So does one with a user who was near their limit already. Groups are no lighter than they were.
