# DS97: very many arrays cannot be restored at once (closed for arrays in groups)

**Found by** an independent tester, as a suspicion that a developer then reproduced.

**How it shows.** A snapshot of 55,000 arrays was restored in place. After four minutes it raised `ValueError`, of "too many separate pieces", and changed nothing.

**Cause.** A restore is one log entry, which names each array three times, or five if it replaces one. An entry may take 16 million steps. With short names that is about 43,000 arrays in place, or 70,000 under free names.

**What was done.** A restore that is sure to be over the limit now raises before it copies, and says to restore each dataset by its name.

**Since [restores move groups](restoring-groups.md)**, a group of any size takes one name. What is left is a restore with over about 70,000 names at the top of the pool, since the root cannot be swapped.
Those took 1.0 to 2.2 s of one entry. Several commits would break the promise that a restore is atomic, and a higher limit would let any user hold up everyone's commits for longer.
It needs a revision whose checks and moves are staged over many entries, and yet dated by the last. That was not built.

**Tests.** `tests/restores/test_restores.py`: `a_backup_of_very_many_arrays_is_restored_at_once` and `a_restore_that_cannot_commit_says_so_before_it_copies`.
