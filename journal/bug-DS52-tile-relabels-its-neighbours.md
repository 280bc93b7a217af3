# DS52: a tile relabelled the tiles beside it

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Two regions had the same times and different depths. The second gave other values for `lead`, a coordinate along time that is no index. The first one's values then lay at those.

**Cause.** A region that had all the variables could replace such a coordinate, although it had only part of what that labels.

**Fix.** It must also have the whole of their other dimensions. Otherwise it may fill the labels in, or give the stored ones.
It may also replace a template's placeholders, while nothing that they label has been written. It then locks all of that, so that a tile beside it commits either before it looks, or after it.

**Tests.** In `test_crossed_labels.py`, `a_tile_does_not_relabel_*`, `the_first_tile_replaces_*` and `tiles_that_cross_*`.

**Cost.** Tiles that replace placeholders use a batch, and take turns with those beside them. One more query for each variable, if the labels are not the stored ones.
Tiles cannot replace placeholders if the template's values were written too, even as NaN. Leave the values or the coordinate to Dask in the template, or write the coordinate alone first.
