# SEC14: answers that a program spliced and kept got the node killed

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A program moved its answers, with `splice`, into sockets that nobody read. A few hundred large ones took the node over its cgroup's cap.

**Cause.** The kernel puts a long write to a Unix socket in pages that are charged to the writer, and `splice` passes on those very pages. They had left the node's
socket, so they no longer counted against the user.

**Fix.** The node writes to a program at most 3 KiB at a time. The kernel keeps that little beside the buffer's header, from where `splice` has to copy it, into pages of its caller.

**Cost.** A system call for each 3 KiB of answers, where it was one for each 32 KiB. Arrays' bytes go through shared memory, so that is felt in listings and large attributes.
The fix rests on how Linux lays out a socket's buffers, which the test would show to have changed.

**Test.** `test_answers_that_are_spliced_and_kept_do_not_kill_the_node`.
