# CL32: a doomed writer that was stopped lost its bytes

**How it showed.** Six ranks on full flash were stopped for 10 s. Once continued, some died of SIGBUS instead of raising `NoSpace`.

**Cause.** A [stranded](bug-CL2-doomed-writers.md) extent for which the memory set aside had no room stayed in the outbox, and was dropped for writers who waited there.

**Fix.** None is dropped. It leaves the outbox at once, and is offered to the node's flash every second. The memory is bounded by taking no new bytes instead (`engine/stranded.rs`):

- A user opens no extent while more than a quarter of an outbox of theirs is stranded. With all that they have in the outbox, that is under four thirds of one.
- Nobody does while more than those four thirds are stranded, which takes at least two users.

A writer waits for as long as those bytes get fewer. After 3 s without that it is doomed with `NoSpace`, and its program keeps its own stores. Repair and compaction never wait for stranded extents.

**Cost.** While a node's flash has no room for them, a user's stopped doomed programs can make that user's other writers on the node raise `NoSpace`, although other nodes have flash. Those of two users
can do that to everyone on the node. Stranded extents may take up to 2⅓ outboxes of memory, where they took half of one beside the outbox.

**Tests.** `test_ranks_that_wait_at_a_barrier_keep_what_no_flash_has_taken[stopped]`, `engine::stranded_extents_are_bounded_and_never_dropped_and_stop_no_other_user`.
