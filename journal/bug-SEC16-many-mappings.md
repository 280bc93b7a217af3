# SEC16: many mappings of one user's cache stalled the others

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Beside a user who had mapped their cache 240,000 times, another's read of 0.1 s took 17 s. With 600,000 the node lost its lease.

**Cause.** Freeing a block visits every mapping of it, and was done by whoever needed the room.

**Fix.** The slots of a user who is no operator are freed by a thread for that user (`gateway/shared_memory/reclaimer.rs`), neighbours in one call. While it is 20 ms or 16 MiB behind,
that user gets no new blocks, and the governor takes what waits out of the cache and the allowances. [SEC15](bug-SEC15-spliced-pages.md) bounds how much that can be under a cap.

**Cost.** A hand-over between threads for each block that is freed and not reused. The governor waits up to 5 ms for it after a step.

**Test.** `test_many_mappings_of_one_users_cache_do_not_stall_others`.

**Left open: SEC33.** Many mappings of a *workspace* make the node's `mmap` of it wait, with the lock on its own mappings held. Another user's reads took 5.8 s, against 1.7 s when nothing was mapped anew.
The node would have to stop mapping the workspaces of untrusted users, and copy by system calls on threads of theirs.
