# REC10: a copy that named the original's only seed took that node

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A node that was its own only seed ran without its pool when a copy started, whose `seeds` still named it. It joined the copy, and its programs read and wrote that.

**Cause.** [REC8's fix](bug-REC8-a-node-joins-a-copy.md) made an exception for such a node, so that a pool could move round its only seed. All the disks, configurations and messages are the same in both cases.

**Fix.** The exception is gone. A stopped pool is better than a wrong answer, and only the operator knows which case it is.

**Cost.** A pool that moves round its only seed waits, all of it, until that node's `seeds` name one of the new addresses. The node says so.

**Tests.** `a_node_that_is_its_own_only_seed_does_not_join_a_copy_that_names_it`. `a_pool_finds_itself_at_new_addresses_through_one_seed` demanded the opposite of the same run. In that
case it now demands that the seed takes no write, and that the pool is healthy in the same 20 s once the seed has been told.
