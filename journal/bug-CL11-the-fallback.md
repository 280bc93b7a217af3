# CL11: the fallback on SIGSEGV killed ordinary programs

| How it showed | Cause | Fix |
|---|---|---|
| A thread that blocked all signals died at its first fault. | The kernel kills a thread that faults with SIGSEGV blocked. | `preload/signals.rs` takes it out of the masks of threads, of handlers and of waits such as `sigsuspend`. It is unblocked when the program starts, and in a thread that opens a view. |
| `faulthandler.enable()` under a view or a spill killed the program. | Its handler replaced the client's. | Once the client has a handler, `sigaction` and `signal` only note the program's. It is run for what is no fault of a view's. |
| A crash handler that itself crashed on an alternate stack ran for ever. | SIGSEGV is not blocked while it runs. | The second crash ends the program. |
| A column through each of two connections gave "cannot map a view". | Each pager took two thirds of `vm.max_map_count`. | The pagers that have views share that equally (`pager/map_share.rs`). |

Without `saltpan exec`, the program's calls are led to the wrappers at its first view, as [MPI's are](bug-K5-mpi-through-dlsym.md). Handlers that it has by then have their masks changed.
Another thread that blocked the signal
before that still dies at its first fault, since only a thread can change its own mask. So does, even under `saltpan exec`, the thread of a `SIGEV_THREAD` timer, and one whose mask comes from a raw
system call, `epoll_pwait2` or `pthread_attr_setsigmask_np`. That is CL24.

**Tests.** Those under "Signals" in `tests/regressions/test_programs.py`, those of `test_signals.py` beside it, and `test_a_signal_handler_that_is_installed_under_an_open_view_kills_nothing`.

**Cost.** No program under `saltpan exec` can block SIGSEGV, so one that is sent with `kill` cannot be awaited with `sigwait`. With the default `vm.max_map_count`, two connections
that have views keep 10 GiB mapped each, not 21. The interface of the preloaded library is now number 5.
