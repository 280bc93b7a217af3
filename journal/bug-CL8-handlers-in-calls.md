# CL8: a signal handler that touched a view hung if its thread was in a call

**Found by** the independent review of `817c83f`.

**How it showed.** A C program's `SIGALRM` handler read a view while the thread waited in `saltpan_wait_for_change`. It hung, and so did every other fault.

**Cause.** A caller that waits reads the node's socket itself, so the page's answer was never read. Shorter locks that the pager needs had the same flaw.

**Fix.** Once a process has had a paged view, `client/deferral.rs` blocks a thread's signals for the whole of a C call, a large allocation or its `free`, or a pin, and in any language while
it reads the socket. They are let in between the sleeps of a wait, where the thread has no such lock. Signals that its own instructions raise are never blocked. Nor are SIGHUP, SIGINT and SIGTERM
if they have no handler: at first they were, and did not end a call that faulted on a frozen node.

A handler that interrupts the C library's own `malloc` was [CL25](bug-CL25-handlers-in-malloc.md).

**Tests.** `test_a_signal_handler_may_read_a_view_while_its_thread_waits_in_a_call` and `test_a_signal_handler_may_read_a_view_at_any_moment_of_a_call`;
`test_a_handler_may_read_a_view_at_any_moment_of_a_large_free` and `test_sigterm_ends_a_call_that_is_in_a_fault_on_a_frozen_node`.

**Cost.** Five system calls for each such call. A signal to a thread that waits in a call comes up to 100 ms late, or later if the call is held up by a page fault or a fork.
