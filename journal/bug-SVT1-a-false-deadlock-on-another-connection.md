# SVT1: a false `Deadlock` remained on another connection

**Found by** an independent tester (a model).

**How it showed.** For 4.5 s after [FIN3](bug-FIN3-a-lost-abort-gives-a-deadlock.md)'s crash, a retry through a new connection raised `Deadlock`, and `truncate` was refused.

**Cause.** Each connection noted its own cut-off batches, but their locks are a thread's. Only a begin settled them.

**Fix.** The process keeps one record, by pool. Begins that write and changes to the catalog both settle it first.

**Test.** `test_a_cut_off_batch_holds_up_no_other_call_of_its_thread`, in `tests/faults/test_lost_aborts.py`.
