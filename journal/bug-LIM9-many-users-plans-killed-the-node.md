# Forty users who read a fragmented array got their node killed

**Found by** an independent tester (a model), as LIM9.

**How it showed.** Forty users each read an array of 123,000 pieces from four threads. The node grew by 7 MiB for each user, and was killed.

**Cause.** Each user had budgets of their own for plans, loads and assembling, and nothing bounded their sums.

**Fix.** Those three, and the turns for lookups and `status`, are `PooledShares`: the same share for each user, under a total, of which a quarter is kept for users who hold little.
With only that, 13 of the 40 programs ended in two minutes: the map did not fit its cache, and every piece was a fetch. So one map may now take a 32nd of the memory, and a contiguous read of over 2,048 parts fetches whole windows of its extents, as ranks' small tiles do.

**Cost.** Each turn takes a lock that all users share. Not measured.

**Tests.** `limits/test_memory_slopes.py::test_many_users_who_read_a_fragmented_array_share_one_total`.
