# FEA6: archiving made a chunk's unwritten bytes written

**Found by** an independent tester (a model).

**How it showed.** An array with 128 KiB written showed 128 MiB once it was archived, and `stage --keep` could not bring it back under the quota that had held it.

**Cause.** The swap replaced a chunk whole, holes included. `stage --keep` also wrote back all of any 2 MiB that had an external byte.

**Fix.** A chunk with holes has its runs and tiles moved one by one, as one that is written meanwhile has. So its map keeps as many entries as it had, where a full chunk becomes one run.
For an array with holes, `stage --keep` asks the node which bytes rest on files, and writes those back as boxes. To write them as runs would turn each tile into an entry for every row.

**Tests.** `archives/test_archiving.py::fea6_what_is_unwritten_stays_so_in_the_archive_and_back_on_flash`. `::tiles_holes_and_odd_shapes` had expected the holes to be counted.
