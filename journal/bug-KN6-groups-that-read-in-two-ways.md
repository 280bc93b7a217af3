# KN6: an upgrade changed what readers got of a subgroup

**Found by** a comparison of random histories under both releases.

**How it showed.** In 3 of 348 histories, a subgroup into which variables had been copied had other attributes after the upgrade.

**Cause.** An old reader ranked the copies among the arrays under the name that it opened. So `p` and `p/g` could give different attributes for `p/g`. A group now has one description, so no choice is right for both.

**Fix.** The converter works out the answer for every name that could be opened. If they agree, it takes that. If not, the upgrade refuses and names the group and both arrays, and so does the restore of an old backup. `--accept-group` and `--attributes saved` go on. They cannot choose the copy, because voters that are converted one by one must get the same state. A refusal with no way on would have forced an operator to delete a snapshot.

**Tests.** `tests/operations/test_upgraded_readers.py`, with three moves under 0.2 in a pool that `1b35f8d7` wrote; `a_group_is_disputed_if_it_read_differently_by_which_name_was_opened`.
Once, 150 random histories of writes, moves and deletes ran under 0.2, and every group's attributes and variables were read through every name above it, before and after.
The upgrade named 25 groups. Each of those differed for some reader, and nothing else did in 2,317 reads.

**Cost.** A new refusal, also where nobody ever opened the outer name.
