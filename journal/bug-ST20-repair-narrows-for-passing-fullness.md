# ST20: a drain that fitted could fill the pool for good

**How it showed.** One of eight nodes at 72% was drained, which should leave seven at 87%. About one simulated run in twenty left them at 97%, with the drain unfinished and users' writes refused.

**Cause.** Tasks run side by side, and each keeps the old cut until it publishes. So holders are full for moments. A repair that met one cut its extent narrower at once, down to three copies, and that took the room which the rest needed.

**Fix.** A repair now gives a full holder the [4.5 s that a writer gives it](short-of-flash.md#one-wait-for-room) before it cuts narrower. It does not wait meanwhile: it gives up, and is handed out again.

**Test.** `engine::repair_cuts_nothing_narrower_for_a_holder_that_is_full_only_for_a_moment`.

**Cost.** Where a holder stays full and no other can take its place, repair starts some seconds later. Each node keeps its own note of the holder, so with very few extents to repair that can be a minute, or more if the task goes to another node each time.
