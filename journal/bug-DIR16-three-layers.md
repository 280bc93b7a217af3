# DIR16: a part could not update both staged bytes and those of an overlay

**How it showed.** In an array whose overlay the directory had no memory to merge, a batch wrote day 5, and a later part updated days 5 and 6. Its begin waited 20 s, and raised `NoSpace`.

**Found by** the work on [DIR14](bug-DIR14-batch-under-an-overlay.md), which left it open.

**Cause.** A page of a map had two layers. What the batch had staged took the place of the overlay, so a range that needed both had to wait for the merge.

**Fix.** A page has three: the map, the overlay, and what is staged. A node paints them in that order, and bytes that are lost count only if no higher layer hides them. The choice between two layers, and the wait, are gone.

**Tests.** In `directory/tests/directory/overlays.rs`, `a_part_can_update_both_*`. The two comparisons with a plain vector there no longer excuse `NoSpace`. In `tests/transactions/test_directory.py`, `test_a_part_updates_staged_bytes_together_*`.

**Cost.** Protocol 5 has one more list in a page, and one more place in the cursor of a search for losses. Nothing that is saved has changed.
