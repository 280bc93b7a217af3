# ST23: a write that did not fit was told to run again

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Once the maintenance test judged its writes, two seeds in 240 (39000104 and 39000178) had a write to full nodes end in `Refused`: "it could not be saved in time; run it again".

**Cause.** Each extent waits up to 6 s for flash. If the end call had spent some seconds on an earlier extent, its own limit came first, and that did not know the reason. So it did if the
extent had been refused already, and was being kept for the view on a slow disk.

**Fix.** An extent that waits for flash tells its transaction. An end call that runs out of time within a second of that raises the extent's `NoSpace`, and one that had failed already raises that failure.

**Test.** `engine::an_end_call_that_runs_out_of_time_while_it_waits_for_flash_says_no_space`.

**Cost.** None.
