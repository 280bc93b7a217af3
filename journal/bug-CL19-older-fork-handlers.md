# CL19: a fork hung if an older fork handler waited for a thread that allocated

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A library's fork handler waited for a worker, and the worker's large `malloc` waited for the fork. If the worker stored to a spill instead,
the fork took 5 s and the child lost that array.

**Cause.** Since [CL4](bug-CL4-fork-beside-threads.md) other threads wait from the client's first handler to its last, and older handlers run in between.

**Fix.**

- Under `saltpan exec`, `preload/fork.rs` takes the place of the oldest handlers before any library can, and gives it to the client when the program connects. Nothing then runs in between.
- Without it, or with an allocator other than the C library's, no handler can be made older. There the locks that a fork holds are gates (`client/fork_gate.rs`), which threads pass
  after 5 s. The child says that it lacks what they have opened. If one of them was changing the list of views or descriptors at that instant, the child stops with the remedy.

**Tests.** `test_an_older_fork_handler_may_wait_for_a_thread_that_allocates` and `test_a_fork_that_cannot_make_stores_wait_gives_no_wrong_values`, each in both ways.

**Cost.** None under `saltpan exec`. In the second case such a fork takes 5 s, and its child lacks the views that were opened or changed meanwhile. That is [CL26](bug-CL26-child-lacks-a-late-spill.md).
A view must stand still from its snapshot to the fork, and the older handler lets the fork happen only once the view has changed. Putting such an allocation on the heap would
save the child, but the node has just refused it that memory, so the parent could be killed instead.
