# CL37: a send with `MSG_ZEROCOPY` sent other bytes than the view's

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** The peer got the bytes of the program's next `write`, with no error.

**Cause.** The kernel reads such a buffer after the call has returned. By then the copy had been used again.

**Fix.** `preload/bounce.rs` gives such a send new pages, which it unmaps afterwards, and makes one call, since the kernel's notices count them.

**Test.** `test_a_send_without_a_copy_sends_the_bytes_that_it_was_given`.

**Cost.** Such a send takes at most the process's share for copies, 16 MiB or more, and reports a short count beyond that.
