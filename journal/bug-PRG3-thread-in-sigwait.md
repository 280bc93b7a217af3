# PRG3: a thread that was in `sigwait` died at its first fault

**Found by** an independent tester (a model).

**How it showed.** Without `userfaultfd` and `saltpan exec`, a thread that waited for all signals at the first view died of SIGSEGV when it touched one.

**Cause.** The fix of [CL24](bug-CL24-masks-from-before-the-first-view.md) reads each thread's mask, from which the kernel takes the awaited signals during the wait.

**Fix.** For a thread that is in `rt_sigtimedwait`, the awaited set counts as blocked. It is read through `/proc`.

**Cost.** Such a thread's `sigwaitinfo` may fail once with `EINTR`. `sigwait` repeats itself.
By reading, a mask that `sigsuspend` or `ppoll` has put aside is still missed, since the kernel shows it nowhere.

**Tests.** `test_an_early_thread_that_waits_for_all_signals_may_use_a_view`.
