# SEC19: a user who kept compaction waiting filled the pool

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** As [SEC7](bug-SEC7-dead-bytes.md), with no snapshot: a user who was charged 4 KiB held all the flash, and another got `NoSpace`.

**Cause.** Dead bytes that no old version keeps were free, since compaction would soon remove them. But it waits until an extent has lost no bytes for 2 s, and on a
tight pool until the owner has no batch open. A user decides both.

**Fix.** Those bytes count in their owner's share of the flash. They count against a quota beyond twice that quota, or 64 MiB. So a job that rewrites the inside of its arrays at
each sweep is not refused for what compaction has yet to free.

**Cost.** A user who makes more dead bytes than that, faster than compaction frees them, gets `NoSpace` for writes that add bytes until it has caught up. The sums are not saved, so no format changed.

**Tests.** `test_a_user_who_keeps_compaction_waiting_cannot_fill_the_pool`, `dead_bytes_that_compaction_has_not_freed_count_beyond_a_sweep_or_two`.
