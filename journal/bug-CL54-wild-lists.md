# CL54: a wild pointer to a list got SIGSEGV, and not EFAULT

**How it showed.** Under `saltpan exec`, `sendmmsg` and `writev` killed a program that gave them the address 8 as their list. The kernel would have returned `EFAULT`. A null list is passed on.

**Found by** an independent tester of [CL48](bug-CL48-paths-and-small-results.md)'s fix, which brought it to `sendmmsg` and `recvmmsg`. The other calls with lists had it before.

**Cause.** A wrapper reads the list, to see whether its buffers lie in a span (`preload/syscalls.rs`).

**Fix.** A process that has never had a span does not read the list. Any other first asks the kernel whether each of its pages can be read, by an `rt_sigprocmask` that changes nothing. A list that cannot is passed on.
The same goes for the header of a message. A list of messages is served as far as it can be read, as by the kernel.

**Tests.** `test_a_call_with_a_wild_pointer_fails_with_efault`, `test_lists_that_cannot_be_read_do_as_without_the_library`.

**Cost.** In a process that has had a view or a spill, one more system call of 0.15 µs for each page of a list, and one for a message's header. A good list with a buffer in a span is still copied by the program's own loads and stores, so its other buffers must be good too.
