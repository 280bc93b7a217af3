# ST26: compaction that did not fit was tried for ever

**How it showed.** Three nodes held a window in fragments, and one had no room for a second copy of it. Twice a minute the idle pool read the window, sent it to the other two, and discarded it.

**Found by** the author of the fix to [ST25](bug-ST25-compaction-waits-in-the-outbox.md).

**Cause.** The leader handed a failed compaction out again, after 30 s at most, without looking at the room.

**Fix.** It holds one back if it keeps failing, too few failure domains have room for it in any layout, and nothing has been locked, stored or freed for 90 s. It looks again every 30 s.

The room alone would not do. The leader knows only the span of a window, which may have gaps or shrink when it is compressed, so it would hold back rewrites that fit, in the pools that need them most.

**What it does not change.** A pool that is in use still tries twice a minute. So does one whose room is taken by what the directory does not count, such as temporaries or other files on the disk.

**Tests.** `engine::an_idle_pool_rests_although_compaction_does_not_fit`, `engine::compaction_that_has_come_to_rest_goes_on_once_there_is_room`, `engine::compaction_that_has_come_to_rest_is_tried_again_for_a_writer`.

**Cost.** None.
