# DS47: a colleague's array with no note was left out of a shared dataset

**How it showed.** A colleague made `d/salt` with `create` before `d` was shared. The owner then opened `d` without it, with a warning, if their machine did not list the colleague in the group.
Where it did, one private array of the colleague's took all their others out.

**Found by** following up [DS46](bug-DS46-colleagues-c-array.md#an-array-with-no-note), whose note such an array cannot have.

**Cause.** An array has one group, so the pool forgot its maker's others. And such a user's arrays were taken all or none.

**Fix.** With each change to the catalog, the directory records the user's groups as the kernel gave them (`groups.rs`). For each group it keeps the first change since that lacked it. An array is a member's
if it last got its name, attributes or permissions before then. Readers ask about the arrays that would otherwise be strangers', and take each such one that they may read. A move does not leave one behind.

That gives a stranger nothing. Nobody can claim a group. Whoever was in it while they had the array could have used `chown` to the same effect, which has always counted. To put an array under a name is itself a change,
so one who has left the group keeps their variable and can add no other. As with the system's database, they bring nobody else in. An array of theirs that the reader may not read is left out, with a warning, and does not close the dataset.

**Tests.** In `tests/security/test_strangers.py`, `an_array_that_a_colleague_made_before_*`, `a_colleagues_private_array_takes_*`, `one_who_has_left_*`, `a_colleague_with_no_note_*` and `a_new_member_is_*`.
In the directory, `a_users_groups_are_recorded_*`.

**Cost.** Format 6 has one more table at the end of its snapshot, and protocol 5 one more question. Entries of older formats record nothing, so an upgraded pool learns a user's groups at their next change.
Nobody pays for the table, so it keeps at most 256 groups of a user and 131,072 records in all. Beyond that only the database tells. Anyone can ask which groups a user has had.
A reader of a shared dataset asks one question for each shared group and each 1,024 arrays of other owners. More owners now have a colleague's array in their dataset, which they cannot move or replace.

## What is left

A member whom the pool has not seen in the group since their array was made, moved or restored, and whom the reader's machine does not list. They may have joined it later, or have made their last change from a program that lacked the group.
The pool sees the same calls as from a stranger who planted the array, and the reader's machine has the same files. So a rule that takes the array takes a stranger's values, and one that raises lets
[any stranger lock the owner out](bug-SEC6-strangers-arrays.md). Any change that they make as a member ends it. `a_new_member_of_whom_nothing_tells_*` is expected to fail.
