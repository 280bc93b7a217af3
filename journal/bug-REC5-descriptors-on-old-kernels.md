# REC5: before Linux 5.9, a view read zeros once the program had closed its descriptors

**Found by** the independent review of `817c83f`.

**Cause.** The library's threads get descriptor tables of their own by `close_range`, whose failure was ignored. The program could then close the
userfaultfd for good.

**Fix.** `client/background.rs` falls back to `unshare(CLONE_FILES)`, and closes the other descriptors one by one. If a sandbox forbids that too, views use
the signal mechanism, which never shows zeros. There, a program that closes the library's descriptors still loses its views.

**Tests.** In `tests/faults/test_recovery.py`, those with `old_kernel` in their names. They imitate such a kernel with seccomp.

**Cost.** One short-lived thread before a process's first view.
