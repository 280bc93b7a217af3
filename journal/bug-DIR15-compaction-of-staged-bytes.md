# DIR15: staged bytes were rewritten for nothing

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** `compaction_makes_the_room_to_merge_an_overlay` passed without its fix, since something else had the first window of its array compacted. No release had this bug.

**Cause.** Once the directory is a quarter full, the search for [short series](needless-refusals.md) names the first window of every array. If that was fragmented, it was rewritten, even in a batch's
staging array, where the directory turns the result down, or under an overlay that was about to be merged. No byte was wrong, but up to 4 MiB were written again and again while the batch was open.

**Fix.** No window of such an array is due, whichever search has named it.

**Cost.** None.

**Tests.** `what_a_batch_has_staged_is_not_compacted_in_a_directory_that_is_filling`. The test above now asks for a window other than the first.
