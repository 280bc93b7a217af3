# ST14: without direct I/O, a failed sync could be reported to the wrong write

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** By reading. It takes a file system without direct I/O, so not ext4 or XFS.

**Cause.** There each write is followed by its own `fdatasync`. The kernel reports a failed write-back once, to whichever sync of the file comes first. So one put
could take the error of another, which was then acknowledged with its bytes not on flash. Counting the error in `failed_flushes` would not do: the other put may
be acknowledged before the count goes up.

**Fix.** Without direct I/O, the writes of one file take turns from their first byte to the end of their sync. An error that the flusher's own sync takes was counted already.

**Test.** `flash::without_direct_io_a_failed_write_back_fails_its_own_write_and_no_other`.

**Cost.** On such file systems, writes to one slab no longer overlap. None elsewhere.
