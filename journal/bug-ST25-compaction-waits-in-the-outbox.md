# ST25: compaction that found no room stalled commits

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** In seed 39400016 of the maintenance test a write took 10.8 s. Nearly all of that was its store, which waited for the outbox.

**Cause.** A compaction waits 6 s for flash, as a writer does, and keeps its window in the outbox meanwhile. On a small node that is all of the outbox, and a second compaction may be next in line.

**Fix.** A task that finds no room gives up at once if its node has an open writer and anyone waits for the outbox. The leader hands it out again.

It did so for as long as the window did not fit, so such a pool never came to rest. That was [ST26](bug-ST26-compaction-tried-for-ever.md).

**Test.** `engine::compaction_that_finds_no_room_keeps_no_writer_waiting`.

**Cost.** On a busy node that is short of flash, a compaction may read its window more than once.
