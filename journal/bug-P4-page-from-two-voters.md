# P4: a page of the map from two voters read as the fill value

**Found by** the independent review of `817c83f`.

**How it showed.** With thousands of tiles in an array, and two followers cut off for under 2 s, a few written bytes read as the fill value.

**Cause.** The first answer for a page came from a voter that had split a tile, and the next from one that had not. Neither sent the later part.
[pages-in-several-answers](pages-in-several-answers.md) has the whole story.

**Fix.** Each answer says which version gave it. The next is asked of a voter that has at least that, and `MapPage::extend` refuses an older one.

**Cost.** One more field in an answer. A reader may wait for its own node's voter to catch up.

**Tests.** `test_a_map_of_thousands_of_tiles_reads_right_while_voters_lag`, on real processes. In the directory's `tiles.rs`, an older answer must be refused.
