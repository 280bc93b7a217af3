# ST38: a slow disk went unseen while it made room

**Found by** an independent tester of the drains, when a test of the engine failed.

**How it showed.** A new disk that took 3 s a call reported no latency for 15 s, so writers waited for it and `status` did not name it. The test had passed only while its writes took long enough.

**Cause.** Only reads, writes and syncs were timed. Before its first write, a store makes five other calls, of which the last two set room aside.

**Fix.** A call that sets room aside counts as a write if it stalls, which is from 0.7 s. A quicker one counts for nothing, as before. The three calls before those are still not timed.

**Test.** `engine::a_slow_disk_never_makes_a_rewrite_fail_for_space_or_time`, unchanged.

**Cost.** A disk that stalls once while it sets room aside is avoided for a few seconds, as after one stalled write.
