# DIR7: two kinds of lock cycle through a batch waited for ever

**Found by** the independent review of `817c83f`.

**How it showed.** Two batches waited for each other, and one's part had queued behind another waiter. Or the thread that had a batch open waited for a
lock, and a part was staged afterwards. Nobody got `Deadlock`.

**Cause.** Staging a part hands its locks to the batch, which can close a cycle. Only the waiter directly behind that part was looked at again. And
the staged locks, which are in the name of the batch's thread, were taken as a sign that this thread had given up its wait.

**Fix.** Staging makes every waiter for those bytes due for review, if it or its batch holds locks. A review looks for a cycle whenever a batch holds
any of the bytes. Staged locks no longer count as a grant to the thread.

**Cost.** One more search among the waiters for each part, of at most 65,536 steps. Behind tens of thousands of waiters for the same bytes, a cycle can still be missed.

**Tests.** `test_two_batches_that_wait_for_each_other_raise_deadlock` and `test_a_cycle_through_the_thread_that_has_a_batch_open_raises_deadlock`.
