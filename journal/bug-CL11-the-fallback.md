# CL11: the fallback on SIGSEGV killed ordinary programs

**Found by** the independent review of `817c83f`.

| How it showed | Cause | Fix |
|---|---|---|
| A thread that blocked all signals died at its first fault. | The kernel kills a thread that faults with SIGSEGV blocked. | `preload/signals.rs` takes it out of the masks of threads, of handlers and of waits such as `sigsuspend`. It is unblocked when the program starts, and in a thread that opens a view. |
| `faulthandler.enable()` under a view or a spill killed the program. | Its handler replaced the client's. | Once the client has a handler, `sigaction` and `signal` only note the program's. It is run for what is no fault of a view's. |
| A crash handler that itself crashed on an alternate stack ran for ever. | SIGSEGV is not blocked while it runs. | The second crash ends the program. |
| A column through each of two connections gave "cannot map a view". | Each pager took two thirds of `vm.max_map_count`. | The pagers that have views share that equally (`pager/map_share.rs`). |

Without `saltpan exec`, the program's calls are led to the wrappers at its first view, as [MPI's are](bug-K5-mpi-through-dlsym.md). Handlers that it has by then have their masks changed.

The wrappers also cover `epoll_pwait2`, `pthread_attr_setsigmask_np` and `syscall`. The thread of a `SIGEV_THREAD` timer unblocks the signal before it calls the program (`preload/timers.rs`), for up to
64 different functions. libsaltpan itself defines `pthread_sigmask` and `sigprocmask` (`c/masks.rs`), so a program that is linked to it is covered from its start, without `saltpan exec` too. One that gets it only through another shared library is not, since the C library then comes first.
In a wholly static program they make the system call themselves, and leave out the C library's own signals as it would: a mask of all ones once made `setgid` hang there.

**What is left is CL24.** A thread still dies at its first fault if its mask passed no wrapper: by a system call instruction of the program's own, by `setcontext`, or, without `saltpan exec`,
before the first view. That last is any mask in a program that loads the library at run time, as Python does, or through another library, and otherwise only timers and the rarer calls.
Only a thread can change its own mask. The C library's reserved signals would reach it, but any handler cuts its `sleep` or its `write` short, in a thread that
blocked all signals so that this could not happen. So that was not built.

**Tests.** Those under "Signals" in `tests/views/test_programs.py`, those of `test_signals.py` beside it, and `test_a_signal_handler_that_is_installed_under_an_open_view_kills_nothing`.

**Cost.** No program under `saltpan exec`, or linked to libsaltpan, can block SIGSEGV, so one that is sent with `kill` cannot be awaited with `sigwait`. With the default `vm.max_map_count`, two connections
that have views keep 10 GiB mapped each, not 21. The interface of the preloaded library is now number 5.
