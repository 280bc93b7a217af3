# CL25: a signal handler that touched a view hung if its thread was in `malloc`

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A C program's `SIGALRM` handler read a view while the main loop allocated. Within a hundred ticks it hung for good.

**Cause.** The thread kept its arena's lock while it waited for the page. The threads that serve a fault needed that lock: to allocate if they shared the arena,
to free what the program's thread had allocated, and to start helpers.

**Fix.** Nothing that serves a fault uses `malloc`.

- libsaltpan has an allocator of its own, `client/allocator.rs`. It has no lock to wait for: a thread takes whichever `dlmalloc` arena is idle, and leaves a busy one a list of what to free.
- The pager's helpers are started by another thread (`pager/parallel.rs`). The pager waits only for those that have begun to work.
- The library's threads note their thread-local destructors, which allocates, before the first view.
- That allocator maps memory more often, so a forked child now fences its parent's views off before it allocates anything.

Python runs its handlers between instructions, never within `malloc`, so its module keeps the system's allocator. A Rust program can choose `NeverWaiting`.

**Tests.** `test_a_handler_may_read_a_view_while_its_thread_is_in_malloc`, `test_a_handler_may_sweep_a_large_spill_while_malloc_is_locked`, and those in `allocator.rs`.

**Cost.** One more thread for each connection that has paged views, and one more system call for each view in a forked child. In C and Fortran, each of the library's allocations
takes 16 bytes more, and one of 128 KiB or more gets fresh pages. Leak checkers no longer see them, and `malloc_trim` does not give back what they leave: up to 4 MiB more stayed after walks down columns.
On a busy machine, sweeps of 512 MiB by four threads took 0.8 to 1.3 times as long as before, in four pairs of runs; three were slower.
