# CL52: to cancel a thread in a large write aborted the program

**How it showed.** A thread wrote 20 MiB of a spill to a file with `write`, `writev` or `pwrite`, and got `pthread_cancel`. The whole program died of SIGABRT.

**Found by** an independent tester of [CL44](bug-CL44-killed-for-a-files-dirty-pages.md)'s fix, which brought it to every write of over 16 MiB.

**Cause.** A cancelled thread unwinds. The wrappers called `sync_file_range` and `pwrite`, which are cancellation points, through declarations that say they never unwind.

**Fix.** Cancellation is put off while writeback is started and while a nameless file is made (`preload/support.rs`). It is also put off once a read or a write has taken its place in the file,
since the next call would otherwise skip bytes or leave a hole. Such a call looks for a cancellation before it starts.

**Test.** `test_a_cancelled_thread_ends_alone_and_leaves_no_hole`.

**Cost.** Such a thread ends when its call is over, as it does with ordinary memory.
