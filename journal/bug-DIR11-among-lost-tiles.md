# DIR11: bytes among very many lost tiles could not be read

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** With 60,000 columns of an array lost, a read of one that was not lost raised `Unavailable`, every time.

**Cause.** A begin checks that its range has no lost bytes, starting from the damaged series in its span. A column's span holds all the others, so the check ran out of its budget of steps.

**Fix.** Among over 4,096 damaged series, the check first starts from the map, whose tiles are indexed by their boxes, and looks only at those in the range's box. If that takes over a
quarter of the budget, it goes on as before. A range whose own box holds tens of thousands of lost tiles was still refused. That is [DIR12](bug-DIR12-steps-over-lost-tiles.md).

**Cost.** Such a wide range has a quarter fewer steps for the old way. Nothing changes for an array without losses.

**Test.** `bytes_among_very_many_lost_tiles_stay_readable`.
