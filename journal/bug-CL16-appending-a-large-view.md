# CL16: appending a large view to a file could get the program killed

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** With no room in `$TMPDIR`, a `write` of 300 MiB in append mode was killed for memory on a node of 256 MiB.

**Cause.** An append is copied whole, so that it stays in one piece. With no file for the copy it went to memory. And all of it was copied for each
2 GiB that the kernel takes.

**Fix.** `preload/bounce.rs` copies at most what the kernel takes at once, and without a file at most the process's share of memory, and then goes on.

**Test.** `test_a_large_view_may_be_appended_to_a_file_with_no_room_for_a_copy`.

**Cost.** With no room in `$TMPDIR`, another writer's bytes may come between the pieces of an append of over 16 MiB.
