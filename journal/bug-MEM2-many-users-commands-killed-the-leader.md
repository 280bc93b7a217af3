# Sixteen users' large commands got the leader killed

**Found by** an independent tester (a model), as MEM2.

**How it showed.** Sixteen users each created arrays with 1 MB of attributes, from 16 nodes. The leader of 256 MiB took them all in, and was killed.

**Cause.** A voter gave *each* user 32 MiB for calls under way, on a node of any size.

**Fix.** All users' calls together take a sixth of a voter's memory, and one user's half of that, up to 32 MiB (`consensus/served.rs`). A quarter of the total is kept for users who hold little, and the pool's own calls have a share apart. A call that does not fit is declined, and its node sends it again.

**Cost.** On a voter of 256 MiB one user has 21 MiB in place of 32.

**Tests.** `served::tests::any_number_of_users_take_a_sixth_of_the_memory_and_leave_the_pool_its_own`, and those of `PooledShares`.
