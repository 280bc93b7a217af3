# SEC18: with no timer, an ended connection's input stayed

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** By reading. A node that had reached its limit of pending signals did not discard what a program had sent before hanging up. Before Linux 6.16 that
can hold the program's own end open, and with it the user's charge, for ever.

**Cause.** `without_lingering` did its work only if `timer_create` succeeded.

**Fix.** It does the work in any case. Without the timer, a socket that lingers holds up one of that user's closing threads, as dropping it did already.

**Test.** `the_work_is_done_although_there_is_no_timer`, in `gateway/session/ending.rs`.

**Cost.** None.
