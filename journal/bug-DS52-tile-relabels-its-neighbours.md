# DS52: a tile relabelled the tiles beside it

**How it showed.** Two regions had the same times and different depths. The second gave other values for `lead`, a coordinate along time that is no index. The first one's values then lay at those.

**Cause.** A region that had all the variables could replace such a coordinate, although it had only part of what that labels.

**Fix.** It must also have the whole of their other dimensions. Otherwise it may fill the labels in, or give the stored ones.

**Tests.** `test_crossed_labels.py::a_tile_does_not_relabel_the_tiles_beside_it`.

**Cost.** Tiles cannot replace placeholders that were written. Leave such a coordinate to Dask in the template, or write it whole.
