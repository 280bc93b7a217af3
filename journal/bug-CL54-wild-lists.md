# CL54: a wild pointer to a list gets SIGSEGV, and not EFAULT (open)

**How it showed.** Under `saltpan exec`, `sendmmsg` and `writev` killed a program that gave them the address 8 as their list. The kernel would have returned `EFAULT`. A null list is passed on.

**Found by** an independent tester of [CL48](bug-CL48-paths-and-small-results.md)'s fix, which brought it to `sendmmsg` and `recvmmsg`. The other calls with lists had it before.

**Cause.** A wrapper reads the list, to see whether its buffers lie in a span (`preload/syscalls.rs`).

**Why it is open.** No fix has been tried. To test the address first would take another system call in each of these, in every process of a job. No correct program meets it, and no value is wrong.

**Test.** `test_a_call_with_a_wild_pointer_fails_with_efault`.
