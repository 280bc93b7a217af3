# While S3 hung, three users' reads stalled the other users of their node

**Found by** an independent tester (a model), as BRK1, within minutes of the fix that caused it. No release had it.

**How it showed.** The S3 server was paused, and three users read from it with 16 threads each. Other users of that node then waited 15 s for a view of 4 MiB on flash, and 35 s for 1,000 points. Under 0.4 those took a tenth of a second.

**Cause.** [LIM9's fix](bug-LIM9-many-users-plans-killed-the-node.md) gave loads a total, and a load keeps its turn while it waits for an archive, a disk or a peer. Three users took all of the common part. The reserve served only users who held *or waited for* three turns at most, which no view or gather does.

**Fix.** Where a permit is held across such waits (loads, assembling and lookups), every user can always have a little, or one request of any size (`PooledShares::for_work_that_may_hang`). It comes from the reserve. If the reserve has served nobody for 0.1 s, it is taken beyond the total.

**Not chosen.** Giving the turn back while a read waits for an archive would also end TIR7, but leaves slow disks and absent holders, and the buffers of the waiting reads would have no bound.

**Cost.** While others hang, a user of a stand-in has three loads at a time, and beyond about eight such users each waits 0.1 s. The total can be passed by that little for each user, with only the gate on the heap behind it. Plans of over 2,048 pieces keep their hard total, so two users whose reads of such blocks hang still hold up others' reads of such blocks.

**Tests.** `pooled_shares::tests::however_many_users_hang_another_gets_through_and_each_takes_only_a_little_more`.
