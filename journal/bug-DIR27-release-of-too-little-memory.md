# DIR27: a silent node's versions are given up for too little of the directory's memory (open)

**Found by** an independent tester, who was looking into the deaths in the record checker's seed 9808.

**How it shows.** A node is paused, and keeps half a MiB of the directory. A user who is at their share creates an array with 1 MB of attributes. That raises `NoSpace` after 2 s,
and a reader on the paused node dies of SIGBUS. Without that call it lives. No stored data is lost.

**Cause.** A shortage does not say what the change lacks. Every change to the catalog is taken to need 64 KiB. By the code, a split is likewise taken to need 64 entries, and
lifting any one of a user's limits is taken to be enough; neither was shown on a running pool. Unlike in [K20](bug-K15-release-for-a-write-that-cannot-fit.md), the pool could know better.

**Why it is open.** It was found late, and only the quota's case was fixed, as [DIR26](bug-DIR26-release-for-a-quota.md). No fix was tried for the rest. Each check that refuses a change
should note its limit and the amount, and the leader should release only if that check would then pass.

**Seed 9808 itself** did not show this. There commits waited to split entries, and the kept versions took over half of the directory. [The consistency model](../docs/consistency.md) gives such commits the room.

**Test.** The case `attributes` of `test_a_change_that_is_refused_in_any_case_takes_no_directory_memory_from_a_paused_node`, which is expected to fail.
