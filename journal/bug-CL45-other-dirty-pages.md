# CL45: a program can still be killed for dirty pages under cgroup v1 (open)

**How it shows.** As [CL44](bug-CL44-killed-for-a-files-dirty-pages.md) did: the dirty pages of files fill the budget's slack of 32 MiB while the disk is busy with others. These still make that many:

- An append that is copied whole, and an `aio_write`. Each is one call into the kernel, so that no other writer's bytes come in between.
- Any write from ordinary memory or through kernel faults. Saltpan does not see those.
- MPI's copies of large messages, which are nameless files in `$TMPDIR`. This one is saltpan's doing.

**Found by** a review of CL44's first fix.

**What was tried.** CL44's fix starts writeback wherever saltpan's code runs between two pieces of a large write. None runs during one call into the kernel, or while MPI receives.
A thread beside the call could do it, but `write` may be called in a signal handler, where no thread can be started. That was not built, and MPI's copies were not changed.
The cure for all of them would be for the node to count dirty pages in its budget.

**Test.** `test_a_file_never_has_many_dirty_pages`, whose case `append` is expected to fail.

**Fixed since.** Many smaller writes of a view did so too. Their bytes are now counted across calls, by descriptor, and writeback starts after each 4 MiB. That is the case `rows`.
