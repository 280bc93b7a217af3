# CL29: the forked child of a doomed writer could read zeros

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** In a test of the engine. It came with the fix of [CL2](bug-CL2-doomed-writers.md), and was never released.

**Cause.** The node puts zeros in the place of stranded bytes that their program has taken back, and only that program lays its file over them. A fork saves a view, and then asks for a snapshot.
If the pager began to take bytes back between the two, the snapshot had those zeros.

**Fix.** The node makes no snapshot of a range that has forgotten bytes. The fork warns, as for any view that has a file.

**Cost.** None.

**Test.** `engine::a_fork_never_shows_zeros_for_bytes_that_its_parent_has_taken_back`.
