# CON7: the log of a pool that was often restarted was never compacted

**Found by** the independent review of `817c83f`.

**How it showed.** With less than 4 MiB of log between restarts, the files grew at each start. After 22 rounds, voters of 256 MiB were killed as they started.

**Cause.** A start carries all entries over into a new generation, and what is carried over did not count towards the next snapshot.

**Fix.** What a start carries over counts. The snapshot waits until the replica has replayed its log, since an earlier one would leave most of it to be carried over again.

**Cost.** At most one more snapshot after a start.

**Test.** `test_the_log_of_a_pool_that_is_often_restarted_stays_bounded`.
