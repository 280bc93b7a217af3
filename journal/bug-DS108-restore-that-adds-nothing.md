# DS108: a restore that added nothing was refused for the quota

**Found by** an independent tester of the core, and by another of the directory, as DS113. It is what [DS62](bug-DS62-restore-needs-twice-the-quota.md) left.

**How it showed.** A user with a quota of 12 MiB overwrote an array of 8 MiB, and left it a row smaller. Restoring its snapshot raised `NoSpace`, "this adds 0 B". Nothing was changed.

**Cause.** The snapshot's charge had put the user over the quota already. Only a restore that replaced at least as many bytes was exempt from the check.

**Fix.** So is one that adds only bytes that the owner's snapshots pay for, if their arrays alone are within the quota afterwards. That condition stops copy after copy under new names.

**Test.** `tests/restores/test_restores.py`: `a_user_past_half_their_quota_can_undo_a_mistake_that_stored_less`.

**Cost.** It is part of format 7. Older entries have no overdrawn arrays, and replay as they did.
