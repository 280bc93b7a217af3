# DIR12: a range that stepped over very many lost tiles could not be read

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Every other column of an array was lost, 60,000 in all. A read of the others raised `Unavailable`.

**Cause.** A begin looked for lost bytes within the budget of one answer, and such a range has every lost tile in its box. See [DIR11](bug-DIR11-among-lost-tiles.md).

**Fix.** An answer that runs out of steps marks the range as unchecked. The node pins the version, and has the check finished with further questions, each for a few thousand entries of the map.
Its begin returns only then, or raises `RangeLost`.

**Cost.** Such a begin takes a round trip for each 2,048 tiles or 1,024 runs in its span, or for fewer if they lie under an overlay, and the lost run that it names need not be the first. The nodes' protocol has one more question.

**Tests.** `a_range_that_steps_over_very_many_lost_tiles_stays_readable`, and on real nodes `test_a_range_that_steps_over_very_many_lost_tiles_is_checked_in_pages`.
