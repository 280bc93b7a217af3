# DIR14: an overlay that could not be merged stopped batches and crossing writes

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** After [DIR4](bug-DIR4-overlay-that-cannot-be-merged.md)'s point series, a batch that wrote one day raised `NoSpace`. So did a write or a truncation that cut many of the overlay's tiles.

**Cause.** A record could be staged only once the overlay was merged. And the merge that could not end had taken all the memory that there is for splitting entries.

**Fix.** A record is staged anyway if the merge has no room. The entry that starts to publish the batch cuts the overlay, unseen like the rest of its work, and no merge runs until it has ended.
A part's update reads the array with its overlay if the batch has staged nothing in its range, and what is staged if the overlay does not show there. Writes to an array with an overlay may split entries in a sixteenth more of the directory
than a merge may.

**Left.** An update whose range has both staged bytes and visible bytes of such an overlay needed three layers, and raised `NoSpace` until [DIR16](bug-DIR16-three-layers.md) gave every part's update all three.
Writes that go on cutting such an array can still use up their owner's share of the directory, as on any array.

**Cost.** The same entries now have other results, so the format is 6. Format 5's entries keep their tag and are replayed by the old rules, and an older release refuses the directory after the first start.

**Tests.** In `directory/tests/directory/overlays.rs`: `an_overlay_that_cannot_be_merged_stops_no_batch`, `an_overlay_that_cannot_be_merged_stops_no_crossing_write_and_no_partial_truncation`, `no_merge_shows_a_batch_that_is_half_published`,
`batches_under_an_overlay_that_cannot_be_merged_match_a_plain_vector` and `all_that_may_happen_under_an_overlay_that_cannot_be_merged_matches_a_plain_vector`. Also `test_a_batch_commits_under_an_overlay_that_cannot_be_merged`, and `test_a_pool_that_was_killed_at_work_comes_through_and_works_on` for format 5.
