# SEC39: one log entry outlined all the tiles of a batch

**How it showed.** The end of a batch of 200,000 tiles held up every commit for 320 ms.

**Found by** a reading of the directory for [work outside the budget](security-loose-ends.md).

**Cause.** The outline sorts and joins all that a batch has staged in an array. It was charged to the entry's budget, but made whole whatever was left of that.

**Fix.** One that fits neither the budget nor 65,536 steps is made by an `Outliner`, a tile at a time, over as many entries as it takes. Its passes are the same, and so is the result. To outline each part by itself
would have been simpler, but more boxes cut more entries, and a batch that fits could have raised `NoSpace`. The half-made outline is in the Raft snapshot. It is dropped if another record comes for its array, or the batch ends.

**Tests.** In `directory/tests/directory/batches.rs`, `the_tiles_of_a_batch_are_outlined_over_many_entries` and `a_batch_whose_outline_is_half_made_*`. `outliner.rs` compares the two ways on random maps.

**Cost.** Such a batch takes more entries to end: one for about every 26,000 tiles in each pass, of which there are five for a matrix and two more for each further axis. Tiles that have been joined count as one.
Format 6 has one more table at the end of its snapshot. Entries of older formats are replayed as they were.
