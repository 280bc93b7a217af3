# DIR4: an overlay that could not be merged made its array unwritable

**Found by** the independent review of `817c83f`.

**How it showed.** The series of 400 points were written over 730 daily maps, while somebody else held a lock. From then on overwrites raised `NoSpace`, and `truncate` raised `OutcomeUnknown`.

**Cause.** Whatever touched the [overlay](overlays.md) waited for a merge, which needed more entries than the owner's share. Compaction, which would have made room, was off under an overlay. Each
attempt took 64 entries from the reserve, until the owner could write nothing at all.

**Fix.** Refusing what might not merge would refuse ordinary sweeps, whose halfway states are dear and whose ends are cheap. So nothing has to wait for a merge that has no room:

- A commit then cuts both layers, and a truncation always does. What covers entries whole takes no memory.
- The map under such an overlay is compacted, after which the merge has far less to cut.
- A merge leaves the reserve alone, unless a record is waiting to be staged. A restore that needs one without room raises `NoSpace`.

**Cost.** Until compaction has made the room, a batch on that array waits, and may raise `NoSpace`. So may a write or a truncation that cuts many of the overlay's
tiles in two. That was [DIR14](bug-DIR14-batch-under-an-overlay.md). It lasted for as long as a snapshot or a view keeps the entries that compaction replaces. Compaction also rewrites the bytes that the overlay hides. The log has a new kind of record,
so that the entries of format 4 are replayed by the old rules.

**Tests.** `test_an_array_can_be_emptied_or_overwritten_whatever_was_committed`, `engine::an_overlay_that_has_no_room_is_merged_once_the_map_has_been_compacted`, and in `directory/tests/directory/overlays.rs`
`an_overlay_that_cannot_be_merged_stops_no_overwrite_and_no_truncation`, `compaction_makes_the_room_to_merge_an_overlay` and the comparison with a plain vector, which now also cuts both layers.
