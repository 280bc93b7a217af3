# SEC7: a user within a quota filled the pool

**Found by** the independent review of `817c83f`.

**How it showed.** A user with a quota of 16 MiB, who was charged 256 bytes, held nearly all the flash. Another user got `NoSpace`, and `status` blamed them.

**Cause.** Users paid for the bytes that are mapped, but one byte keeps its whole extent, and compaction leaves a series alone while a snapshot has an old byte of it.

**Fix.** While an old version of a series is kept, its owner pays for the dead bytes beyond the half that compaction would leave anyway (`Record::dead_bytes`), in their quota and in their
share of the flash. [SEC19](bug-SEC19-compaction-kept-waiting.md) is the same without a snapshot.
A version that nobody keeps counts too until it is collected, which refused an append straight after a sweep. Such a commit now waits for the collection; a batch's part does not.

**Cost.** An owner near their quota may be refused for dead bytes that a snapshot keeps, even another user's; `purge` frees those. `saltpan quota` shows them as old versions.

**Tests.** `test_a_user_within_a_quota_cannot_fill_the_pool`, `a_byte_that_keeps_a_whole_extent_costs_that_extent_and_only_its_owner_can_share_it`,
`an_append_waits_for_the_collection_of_an_old_version_that_strands_dead_bytes`.
