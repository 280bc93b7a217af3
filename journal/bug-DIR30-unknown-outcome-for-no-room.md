# DIR30: a change to the catalog that waited in vain for room raised `OutcomeUnknown`

**Found by** an independent tester of the fix of [DIR27](bug-DIR27-release-of-too-little-memory.md), which made it reach larger changes.

**How it showed.** A node was paused, and a reader on a running node kept the same old version. A user near their share created an array with 110 kB of attributes.
After 8 s that raised `OutcomeUnknown`, "contact was lost", in place of `NoSpace`. The array was not made.

**Cause.** The directory lets a change wait if freeing all that silent nodes keep would make room. Only the leader knows that others keep it too, and then rightly releases nothing.
The change was answered `Busy` until its time was up, which its node could not tell from a lost answer.

**Fix.** The answer is `AwaitsCollection`, with the error for the limit that is in the way. The node sends the change again for about 6.5 s. Then it has the directory refuse the transaction, and raises that error.

**Tests.** `test_a_change_that_waits_in_vain_for_a_paused_nodes_room_raises_no_space` in `tests/views/test_open_views.py`, and `kept_versions_go_for_a_change_to_the_catalog_*` in the directory's `lapses.rs`.

**Cost.** Part of format 7 and protocol 6; entries of older formats are answered as they were. The refusal still takes those 6.5 s, as a commit's does.
