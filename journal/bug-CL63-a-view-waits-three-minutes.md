# CL63: a view waits over three minutes for holders that may yet answer

**Found by** an independent tester of the core. **Open.**

**How it shows.** With three of five nodes killed, a load from an open view blocks for 195 s, and then gets SIGBUS with the right message. A copy call raises after 65 s, and the documents say a minute.

**Cause.** A fetch tries for a minute. The first that fails is a batch with pages that were read ahead, and does not count against the thread. The second, of its own page, only starts the half minute of `Waiter::retry_later`, so a third is made.

**Why it is not fixed.** No fix was built. To give up at the batch's failure would kill a program whose own page can be read, because of a guess. The thread must instead ask for its own page while the batch
is still out, which the pager cannot do. Until then the error is late, and a job survives a longer outage than is promised.

**Test.** `test_a_view_waits_about_a_minute_for_a_pool_that_has_stopped`, in `tests/views/test_open_views.py`, is expected to fail.
