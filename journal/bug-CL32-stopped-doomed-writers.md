# CL32: a doomed writer that was stopped lost its bytes

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Six ranks on full flash were stopped for 10 s. Once continued, some died of SIGBUS instead of raising `NoSpace`.

**Cause.** A [stranded](bug-CL2-doomed-writers.md) extent for which the memory set aside had no room stayed in the outbox, and was dropped for writers who waited there.

**Fix.** None is dropped. It leaves the outbox at once, and is offered to the node's flash every second. The memory is bounded by taking no new bytes instead (`engine/stranded.rs`):

- A user opens no extent while more than a quarter of an outbox of theirs is stranded. With all that they have in the outbox, that is under four thirds of one.
- Nobody does while more than those four thirds are stranded, which takes at least two users. They then go to the node's flash even beyond their users' shares and quotas, or those two could
  stop a node that has room. Such extents count as stranded for their own user, until that user's share has room for them.
- A doomed writer copies no edges of tiles, which its program would never take back.

A writer waits for as long as those bytes get fewer. After 3 s without that it is doomed with `NoSpace`, and its program keeps its own stores. Repair and compaction never wait for stranded extents.

**Cost.** While a node's flash (or their user's share of it) has no room for them, a user's stopped doomed programs can make that user's other writers on the node raise `NoSpace`, although other nodes have flash. Those of two users
can do that to everyone on the node, while the flash itself is full. Each such user may have four thirds of an outbox of flash beyond their share. Stranded extents may take up to 2⅓ outboxes of memory, where they took half of one beside the outbox.

**Tests.** `test_ranks_that_wait_at_a_barrier_keep_what_no_flash_has_taken[stopped]`, `engine::stranded_extents_are_bounded_and_never_dropped_and_stop_no_other_user`,
`engine::users_whose_shares_keep_their_extents_stranded_stop_nobody_else`.
