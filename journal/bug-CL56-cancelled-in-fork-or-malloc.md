# CL56: a cancelled thread ended inside `malloc`, or aborted the program in `fork`

**How it showed.** A thread got `pthread_cancel`, and called `fork` before it reached a cancellation point. If the program had a spill, it died of SIGABRT.
A `malloc` or `realloc` that spilled could end the thread, which POSIX forbids, with whatever locks it held. So could `saltpan_connect` and a transaction's calls, half way through.

**Found by** an independent tester of [CL52](bug-CL52-cancelled-in-a-large-write.md)'s fix.

**Cause.** The client library calls functions of the C library that are cancellation points, such as `open` and `close`.

**Fix.** Cancellation is put off in the fork handlers, in large allocations and in the calls of the C interface (`client/cancellation.rs`).

**Test.** `test_a_cancellation_waits_for_a_cancellation_point`.

**Cost.** A thread that is cancelled in a call of saltpan's ends at its next cancellation point after that call.
