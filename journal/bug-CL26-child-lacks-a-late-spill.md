# CL26: a child lacks what was spilled while an older fork handler waited (open)

**How it shows.** Without `saltpan exec`, a fork handler that is older than saltpan's waits for a thread that allocates. The fork takes 5 s, and the child dies if it touches that array, after a warning.

**Found by** a test of [CL19](bug-CL19-older-fork-handlers.md)'s fix.

**Cause.** A child can have a spill only from a snapshot, and the spill must stand still from then until the fork. So some code of saltpan's must run after the last handler, and before the kernel forks.

**What was tried.** The first two were small C programs, and nothing of them is in the library.

- Linking with `-z initfirst`. That makes a library's handlers the oldest if the program is linked with it, but not if it is loaded later, as in Python. It would also run before the C library and any other
  allocator have started, and an allocator's handlers must be older than saltpan's.
- Having a thread hold the C library's lock on its list of streams, which `fork` takes after the last handler. The fork does wait there. But an older handler that calls `fflush(NULL)` then hangs for good.
- The heap was ruled out without a trial. An allocation spills only when the node has refused it that memory, so the parent could be killed instead of the child.

**Test.** `test_a_child_has_what_was_spilled_while_the_oldest_fork_handler_waited`, which is expected to fail.
