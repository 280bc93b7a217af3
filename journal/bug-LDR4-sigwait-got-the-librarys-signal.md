# LDR4: `sigwait` returned the library's own signal

**Found by** an independent tester (a model), in the fix of [PRG3](bug-PRG3-thread-in-sigwait.md).

**How it showed.** A thread that waited on a set filled by `memset` got signal 33 at the first view.

**Cause.** That signal makes a thread unblock SIGSEGV. `sigfillset` leaves it out of a set, and `memset` does not.

**Fix.** A thread that waits for it is not sent it.

**Cost.** Such a thread must still touch no view, as before that fix.

**Tests.** `test_a_thread_that_waits_for_every_bit_gets_no_signal_of_the_library`.
