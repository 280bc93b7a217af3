# SEC25: another user's library was loaded

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** With a copy of `libsaltpan.so` or of the command in `/tmp/mine`, anyone could put `/tmp/_preload.abi3.so` or `/tmp/lib/libsaltpan_preload.so`, and it ran as the caller.
A library that was found by a relative path looked in the working directory.

**Cause.** Both look for the preloaded library above their own folder, and took whatever was there.

**Fix.** What another user has put into a folder that anyone can write is passed over (`client/trust.rs`), also for the programs that the command runs. A relative path is replaced by the one that was mapped.

**Cost.** None.

**Tests.** `test_the_library_loads_nothing_that_another_user_has_planted`, `test_nor_does_exec_preload_it`.
