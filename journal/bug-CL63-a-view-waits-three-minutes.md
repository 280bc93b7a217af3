# CL63: a view waits over three minutes for holders that may yet answer

**Found by** an independent tester of the core.

**How it shows.** With three of five nodes killed, a load from an open view blocks for 195 s, and then gets SIGBUS with the right message. A copy call raises after 65 s, and the documents say a minute.

**Cause.** A fetch tries for a minute. The first that fails is a batch with pages that were read ahead, and does not count against the thread. The second, of its own page, only starts the half minute of `Waiter::retry_later`, so a third is made.

**Fix.** To give up at the batch's failure would kill a program whose own page can be read, because of a guess. So the half minute now counts from the fault, and the first failure
after 20 s of it starts a last chance of 10 s. In that time the thread's own page is asked for alone. When it is over the thread fails, whether or not the node has answered.

**Cost.** A job no longer survives an outage of three minutes, only the minute that is promised.

**Test.** `test_a_view_waits_about_a_minute_for_a_pool_that_has_stopped`, in `tests/views/test_open_views.py`.
