# PRG3: a thread that was in `sigwait` died at its first fault (fixed in part)

**Found by** an independent tester (a model).

**How it showed.** Without `userfaultfd` and `saltpan exec`, a thread that waited for all signals at the first view died of SIGSEGV when it touched one.

**Cause.** The fix of [CL24](bug-CL24-masks-from-before-the-first-view.md) reads each thread's mask, from which the kernel takes the awaited signals during the wait.

**Fix.** For a thread that is in `rt_sigtimedwait`, the awaited set counts as blocked. It is read through `/proc`.

**Cost.** Such a thread's `sigwaitinfo` may fail once with `EINTR`. `sigwait` repeats itself.
By reading, a mask that `sigsuspend` or `ppoll` has put aside is still missed, since the kernel shows it nowhere.

**What is left.** A process that has changed its user cannot read those files of `/proc`. A thread whose set was filled by `memset` is [left alone](bug-LDR4-sigwait-got-the-librarys-signal.md). `test_any_early_thread_in_sigwait_may_use_a_view` is expected to fail for both.

**Tests.** `test_an_early_thread_that_waits_for_all_signals_may_use_a_view`.
