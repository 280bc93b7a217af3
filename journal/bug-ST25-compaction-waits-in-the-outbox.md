# ST25: compaction that found no room stalled commits

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** In seed 39400016 of the maintenance test a write took 10.8 s. Nearly all of that was its store, which waited for the outbox.

**Cause.** A compaction waits 6 s for flash, as a writer does, and keeps its window in the outbox meanwhile. On a small node that is all of the outbox, and a second compaction may be next in line.

**Fix.** A task that finds no room gives up at once if its node has an open writer and anyone waits for the outbox. The leader hands it out again.

It does so for as long as the window does not fit, and each attempt sends shards to the holders that have room, and discards them. So such a pool does not come to rest. That is known issue ST26.

**Test.** `engine::compaction_that_finds_no_room_keeps_no_writer_waiting`.

**Cost.** On a busy node that is short of flash, a compaction may read its window more than once.
