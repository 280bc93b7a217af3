# CL55: a forked child could take plain memory for a spill that was ending

**How it showed.** One thread forked while another was ending a spill or a view. If the child then mapped memory at the old addresses, `MADV_DONTNEED` left its bytes, and `mprotect` failed with `EACCES`.
The ending thread had to be held at the moment to show it: 1,700 forks at random did not.

**Found by** an independent tester of [CL53](bug-CL53-plain-memory-taken-for-a-span.md)'s fix, from a lead that came from reading the code.

**Cause.** A span first left the list of addresses that a child fences off, and then the preloaded library's table. A child from in between had the entry, and the addresses free.

**Fix.** The two steps are the other way round (`client/trap/span.rs`), which mirrors how a span is made.

**Test.** `test_a_child_that_is_forked_while_a_spill_ends_takes_no_plain_memory_for_it`.

**Cost.** None.
