# CL47: with faults by signal, `mprotect` showed zeros and lost stores

**How it showed.** A program made a spilled table read-only, and 38,797,312 of its 39,321,600 ones read as 0. After `mprotect` on a `write` view every store was lost, and the commit succeeded.

**Found by** an independent tester of the clients and connectors.

**Cause.** The absent parts of a span were anonymous memory with no rights. `mprotect` opened them as fresh zeros, of which the pager knew nothing.

**Fix.** They now map an empty file, still with no rights (`client/trap/span.rs`). Whatever opens them, an access gets SIGBUS and no zeros. Each pager has one such file, and each address is its own offset, so
neighbouring parts still merge into one mapping.

The preloaded library also wraps `mprotect`, `pkey_mprotect` and their `syscall` (`preload/advice.rs`), late too where it wraps `madvise` late. It leaves a span's rights alone. A call for
reading and writing succeeds. Any other fails with `EACCES`, since a program may count on the signal that it would not get.

**Tests.** `tests/views/test_protection.py`.

**Cost.** With faults by signal, one more descriptor for each connection that has views, and one `fstat` for each part that is unmapped. A program that insists on protecting spilled memory cannot run there, nor [with userfaultfd](bug-CL51-mprotect-does-not-last.md).
