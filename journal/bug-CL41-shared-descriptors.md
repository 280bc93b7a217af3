# CL41: readers that shared a descriptor got pieces of each other's records

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Four threads each read one record of 8 MiB from one descriptor into a view. Each got a mixture of all four, and that was committed.

**Cause.** One `read` of a regular file takes its bytes in one step. The wrapper made a call for each mebibyte. Writes had been mended, but not reads.

**Fix.** `read`, `readv` and `preadv2` take their place in the file first, with one `lseek`, and give back what lies past its end (`preload/syscalls.rs`).

**Test.** `test_threads_that_share_a_descriptor_read_whole_records`.

**Cost.** One more system call for each read of over 1 MiB into a view, and two at the end of the file.
