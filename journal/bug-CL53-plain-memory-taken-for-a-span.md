# CL53: `mprotect` could take plain memory for a span

**How it showed.** `mprotect` on a page from `mmap` failed with `EACCES`, when one spill was freed and another made in the middle of the call. A call for reading and writing would have succeeded and done nothing.
It took single steps to show it: 8,000 interruptions at random did not.

**Found by** an independent tester of the fixes of [CL47](bug-CL47-mprotect-opens-zeros.md) and [CL51](bug-CL51-mprotect-does-not-last.md).

**Cause.** The table of spans has no lock. A reader could take the end of one span and the start of the next to use that entry, and so everything between the two. For a buffer that only meant a needless copy.

**Fix.** Each entry counts its removals, and a reader believes it only if that count has stayed the same (`preload/spans.rs`).

**Test.** `test_plain_memory_is_not_taken_for_a_spill_while_spills_come_and_go`.

**Cost.** Eight more bytes, and one more load, for each entry that is looked at.
