# CL6: a retry after a failed end call raised `Deadlock`

**Found by** the independent review of `817c83f`.

**How it showed.** A thread whose end call had raised `NoSpace` or `Unavailable` began again, and met its own lock.

**Cause.** The program queued an abort without waiting for it, and the node waited up to 2 s for stores before it began to free the locks. The node did likewise for a commit whose
stores had failed, and a begin could overtake the cancelling of the one before.

**Fix.** A failed end call sends `GiveUp`, which waits for no store, and itself waits for the locks to be free, within its 10 s. The node marks the thread as releasing before it reads the next
message, so if the directory is slow, the thread's next begin waits. The same holds for a commit that the node refuses, an end call that it does not admit, and a transaction or begin that is forgotten.

A transaction that has failed also stops sending its extents, which would keep the network from the next attempt.

**Cost.** A failed end call takes one more round trip to the directory. A commit gives its stores 0.4 s less.

**Tests.** `gateway::a_failed_end_call_frees_its_locks_without_waiting_for_its_stores` and `client::a_failed_end_call_returns_only_once_its_locks_are_free` hold the two halves still, and so cannot
pass by chance. `test_a_transaction_may_be_run_again_as_soon_as_its_end_call_has_failed` and `gateway::a_thread_does_not_meet_the_locks_of_a_transaction_that_it_has_left` try many moments.
The end call of `test_a_range_is_free_once_an_end_call_has_run_out_of_time` now succeeds ([CL1](bug-CL1-unsent-bytes.md)).
