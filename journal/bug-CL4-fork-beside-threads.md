# CL4: a child that was forked beside a running thread read old bytes

**Found by** the independent review of `817c83f`.

**How it showed.** A child read zeros in records that the counter beside them said were written. A buffer that another thread had just allocated killed it.

**Cause.** Views and spills were snapshotted in the fork's first handler, and ordinary memory milliseconds later, with other threads running in between.

**Fix.** Each writable view is *held* from before its snapshot until after the fork (`client/pager/hold.rs`): its blocks are hidden, its pieces are
write-protected, and threads that touch them wait. A new view waits too. The forking thread's signal handlers are put off meanwhile.

A thread that waits may have a lock that another fork handler wants. So the library adds its handlers when it is loaded, which makes them run after
the program's own. Two cases remain in which stores cannot be stopped:

- A handler that is older still waits for such a thread. After 5 s the thread is let go. Under `saltpan exec` [none is older](bug-CL19-older-fork-handlers.md).
- The bytes are pinned, so the kernel must go on reaching them.

In both, the parent compares the view with its snapshot after the fork, and tells the child through shared memory. If it has changed, the child prints
why and does not get that view. Having the kernel copy the pages instead would be exact, but blocks are shared memory, which a fork does not copy.

**Tests.** In `tests/views/test_programs.py`, those with `fork` in their names.

**Cost.** Other threads stand still for a fork if they touch a spill or a writable view, even to read. Without `saltpan exec` or kernel faults, a system
call on unpinned bytes of one fails meanwhile, even if the view is small. Each fork unmaps and maps the writable blocks that are in memory, and compares
a view with pins twice. A child waits for its parent to return from `fork`. An allocator that adds fork handlers must do so by its first allocation.
