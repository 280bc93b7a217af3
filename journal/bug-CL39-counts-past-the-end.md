# CL39: a read whose count ran past the end of a view left its tail unfilled

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A loop read a file into a view of the same size, 24 MiB at a time, until `read` gave no more. It committed zeros for the last part. So did `fread` and `aio_read`.

**Cause.** Only a buffer that lay wholly in a view was copied. The last one went straight to the kernel, which stopped at the first missing page.

**Fix.** A buffer is copied if it starts in a view (`preload/spans.rs`). Only the bytes that were read are stored, as before.

**Test.** `test_the_last_read_of_a_file_may_ask_for_more_than_the_view_has_room_for`.

**Cost.** A call that really moves bytes past the end of a view may now get SIGSEGV, where it got a short count or `EFAULT`.
