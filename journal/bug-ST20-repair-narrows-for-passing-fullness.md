# ST20: a drain that fitted could fill the pool for good

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** One of eight nodes at 72% was drained, which should leave seven at 87%. About one simulated run in twenty left them at 97%, with the drain unfinished and users' writes refused.

**Cause.** Tasks run side by side, and each keeps the old cut until it publishes. So holders are full for moments. A repair that met one cut its extent narrower at once, down to three copies, and that took the room which the rest needed.

**Fix.** A repair now gives a full holder the [4.5 s that a writer gives it](short-of-flash.md#one-wait-for-room) before it cuts narrower. It does not wait meanwhile: it gives up, and is handed out again.

Each node keeps its own note of the holder. So at first the wait could start again on every node that got the task, and one extent on nine nodes stayed under-protected for 133 s. Now a node that has no other task
keeps the repair, and tries it again every 1.5 s until the wait is over. Each attempt is a job of its own, and nothing is held between them.

That did not bound the wait where several holders were full, which was [ST31](bug-ST31-wait-for-holders-starts-again.md).

**Tests.** `engine::repair_cuts_nothing_narrower_for_a_holder_that_is_full_only_for_a_moment`, `engine::repair_waits_only_once_for_a_holder_that_stays_full`.

**Cost.** Where a holder stays full and no other can take its place, repair starts up to 6 s later. While nodes have other tasks, a repair may go to several before one has waited long enough.
