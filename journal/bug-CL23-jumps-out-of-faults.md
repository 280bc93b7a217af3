# CL23: a handler that jumped out of a fault had its thread's stack overwritten

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** With faults by signal, a C program gave a loop over a view a time limit, by `siglongjmp` from a `SIGALRM` handler. In 200 rounds, 171 local variables of the
function that it called next were changed, with no error.

**Cause.** The report of a fault lay on the stack of the thread that waited for it. The pager stored its verdict there after the thread had gone.

**Fix.** Reports are in a static table (`client/trap/signal.rs`). The pager's verdict frees one, so a thread that has gone leaves nothing behind. A thread that misses
its verdict tries its access again. Blocking other signals during a fault would have been shorter, but would keep them from a program whose node is frozen.

**Tests.** `test_a_handler_that_jumps_out_of_a_fault_spoils_no_stack`.

**Cost.** 24 KiB in each process. Beyond 1,024 faults at once, a thread waits a millisecond and tries again.
