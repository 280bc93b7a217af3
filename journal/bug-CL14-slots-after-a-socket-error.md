# CL14: a socket error at the node took the memory from under open views

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** When the node could not write to a program's socket, it freed the workspace and the cache slots that the program still had mapped.
A view could then read zeros, or another block's bytes.

**Cause.** The node waited for the program to hang up only after garbage. It took every other error for a hang-up.

**Fix.** `gateway/session/mod.rs` waits after any error.

**Test.** The gateway's `a_program_that_the_node_cannot_write_to_keeps_its_slots_until_it_hangs_up`.

**Cost.** Such a program keeps that memory, on its user's account, until it closes the connection.
