# K18: a long column of a tile raised a needless `NoSpace`

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** `y[:, 0] = 1` on the interior of 50,000 rows was refused for the directory's memory. So was a column of a whole array that had been written as a tile.

**Cause.** [K3](bug-K3-long-columns.md) counted each stretch as one run. It takes 320 bytes of the directory as such, but 640 where it splits a tile, 1,100 where it is one, and 2,700 where both hold and the array has three axes.
K3's first limit of 26,000 was nearer to that than its second of 87,000. Besides, blocks that stayed just under their share could double the count, and an end call added up to 22,000 more.

**Fix.** Stretches are weighed (`engine/transaction/islands.rs`). A sixteenth beyond the limit, any block with four is written whole. So are the blocks that an end call sends, but only if they have 32, and beyond a
higher limit, at which the commit would only just pass. A tile with over 1,024 stretches is committed without the copies of its edges, which each of them would cut too.

**Cost.** On nodes of 256 MiB such columns are written in whole blocks from 11,000 to 22,000 rows on, and from half as many with three axes. That takes more flash and quota, up to 64 times the pages' bytes. Neighbours read the halo of such a tile more slowly.

**What is left.** As in K3, pages that lie far apart stay separate, and the end call raises if the directory has no room for so many.

**Tests.** `test_a_long_column_of_a_tile_commits`, `test_long_columns_commit`, `test_a_long_column_of_a_tile_that_was_just_written_commits`.
