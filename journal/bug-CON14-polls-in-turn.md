# CON14: voters that lagged could hold recovery polls in turn for ever

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Two voters were out, and the other three had restarted. One had the newest log. The other two each ran for 4 s, gave up, and polled for 3 s, out of step with each other.
The three were never there together for long enough to elect it. Simulated: 1 of 60 seeds.

**Cause.** A voter below its floor starts over after 4 s without a leader, in case the log that it waits for is gone. It did so even while that log's voter was asking for its vote.

**Fix.** One that has heard such a candidate waits for 12 s. It still gives up then, since the candidate may not hear it.

**Cost.** If that candidate dies, the pool resumes up to 8 s later.

**Test.** `voters_that_lag_wait_together_for_the_candidate_that_they_hear`.
