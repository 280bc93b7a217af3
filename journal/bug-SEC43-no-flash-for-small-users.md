# SEC43: one kept version left no flash for any other user

**How it showed.** A user filled their share of flash, and kept a version of an array that an operator then rewrote. Another user, who held 64 KiB, was told that they had reached their share of the pool's flash. No fault was needed.

**Found by** an independent tester, with the record checker (seed 9822).

**Cause.** Keeping an old version is never refused, and an operator's commits go on to 90%. So the total passed the users' 88%. A share is a multiple of what is left of that, and so was nothing for anyone who held a byte. The directory's memory had a floor for this case, and flash had none.

**Fix.** A user is also within their share while they hold at most an eighth of what is left below 92% of the flash. That is 0.25% of the pool when it is 90% full. The nodes are unchanged: they give it from their reserve for writers, which has a share for each user. Entries of formats 3 to 5 replay as they did.

**Not chosen.** Stopping the operator's overwrite would let any reader stop a writer. One floor for all small users together, as memory has, would be used up by a few dozen of them.

**Tests.** `an_old_version_that_overfills_the_flash_stops_no_user_who_holds_little` in `directory/tests/directory/shares.rs`, and `test_a_kept_version_that_an_operator_rewrites_leaves_flash_for_a_small_user` in `tests/limits/test_room.py`.

**Cost.** Small users can now add to a pool that is over 88% full, which leaves the operator and repair a little less. The nodes' reserve bounds that, as it bounds overwrites: 2% of a node, or 4% while two nodes are out.

**Not explained.** Once, in seed 9815, two hung disks left nodes 93% full, and a node refused the small user for their uncommitted writes. That is the node's check, which this fix does not touch. Two more runs did not repeat it.
