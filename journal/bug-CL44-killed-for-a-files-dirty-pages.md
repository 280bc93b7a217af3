# CL44: a program that wrote a large view to a file was killed for its dirty pages

**Found by** the project's own test suite.

**How it showed.** `test_a_large_view_may_be_appended_to_a_file_with_no_room_for_a_copy` failed once beside a busy disk. The kernel's report showed 48 MiB of dirty file pages, and none being written back.

**Cause.** That of [DS53](bug-DS53-export-killed-for-dirty-pages.md): version 1 of cgroups waits for pages that are being written, but not for dirty ones.

**Fix.** A `write` of more than the process's share of memory starts the file's writeback after each piece (`preload/syscalls.rs`). It does not wait, since that would take the file's errors from a later `fsync`.

**Test.** `test_a_large_view_is_written_back_as_it_goes_to_a_file`.

**Cost.** One more system call for each piece, and such a write may wait for room in the disk's queue.

**What is left.** An append that is copied whole to a file in `$TMPDIR` is one piece, and other calls that write are as they were. They run the risk that DS53 describes.
