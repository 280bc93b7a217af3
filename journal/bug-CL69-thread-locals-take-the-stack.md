# CL69: large thread-local variables left the client's threads no stack

**Found by** an independent tester of the fix of [CL68](bug-CL68-child-cannot-start-threads.md), which caused it.

**How it showed.** A program with just under 2 or 4 MiB of thread-local variables died of SIGSEGV, with no message.

**Cause.** The C library takes them out of each thread's stack, and the client took the first size that was accepted.

**Fix.** It asks the C library how much that is, and adds 2 MiB.

**Test.** `tests/views/test_thread_locals.py`.

**Cost.** None.
