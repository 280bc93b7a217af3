# CL24: a thread that had SIGSEGV blocked died at its first fault (fixed in part)

**Found by** a developer (a model), as the remainder of [CL11](bug-CL11-the-fallback.md).

**How it showed.** Without `userfaultfd` and `saltpan exec`, a Python thread that had blocked all signals before the first view died on touching it. So did the thread of an earlier timer.

**Cause.** The wrappers that keep SIGSEGV out of masks come with the first view, and only a thread can change its own mask.

**Fix.** Each thread that blocks it then is sent the signal by which glibc has all threads call `setuid`, which glibc lets nobody block. A handler in front of glibc's takes SIGSEGV out of the mask that the thread returns to (`client/trap/signal_masks.rs`).

**Tests.** `test_an_early_python_thread_that_blocks_all_signals_may_use_a_view` and `test_an_early_timer_may_use_a_view_and_all_threads_still_change_user`.

**Cost.** A call in which such a thread sleeps may fail once with `EINTR`, as at a `setuid`.

**What is left.** A mask that is set later by `setcontext` or a bare system call: `test_a_context_that_blocks_all_signals_may_use_a_view` is expected to fail. A seccomp filter cannot read a mask, and the kernel kills at the fault with no notice.
