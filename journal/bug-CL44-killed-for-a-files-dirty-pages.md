# CL44: a program that wrote a large view to a file was killed for its dirty pages

**Found by** the project's own test suite.

**How it showed.** `test_a_large_view_may_be_appended_to_a_file_with_no_room_for_a_copy` failed once beside a busy disk. The kernel's report showed 48 MiB of dirty file pages, and none being written back.

**Found by** a run of the test suite. A review then found that the first fix covered only `write` and `writev`, only beyond the process's share of memory, and did nothing on overlayfs.

**Cause.** That of [DS53](bug-DS53-export-killed-for-dirty-pages.md): version 1 of cgroups waits for pages that are being written, but not for dirty ones.

**Fix.**

- A call that writes more than 16 MiB of a view starts the file's writeback after every 4 MiB (`preload/writeback.rs`): `write`, `pwrite`, their forms with vectors, and the C library's streams.
  It does not wait, since that would take the file's errors from a later `fsync`. On overlayfs, where `sync_file_range` does nothing, it uses `POSIX_FADV_DONTNEED`.
- The nameless copy of an append or an `aio_write` is written back after every 8 MiB, as it fills. If there is no room for that copy, an append goes in pieces of 1 MiB.
- The file of [a writer that cannot commit](bug-CL2-doomed-writers.md) had the same mistake. On overlayfs it did not wait for its disk, so its pages stayed in memory. It now uses `fdatasync`.

**Tests.** `test_a_large_view_is_written_back_as_it_goes_to_a_file`, `a_file_on_an_overlay_leaves_no_pages_in_memory`, and those of `test_dirty_pages.py`. They count pages, since a kill depends on what else the disk is doing.

**Cost.** Such a write may wait for room in the disk's queue, and on overlayfs it drops the file's clean pages from memory. A staged append waits for its copy to reach the disk.
On a large node too, a `write` of over 16 MiB now takes its place in the file first and goes in pieces.

**What is left.** [CL45](bug-CL45-other-dirty-pages.md): the dirty pages of an append itself, of smaller writes, and of MPI's copies.
