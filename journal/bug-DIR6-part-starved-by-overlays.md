# DIR6: a part was refused while others committed tiles to the same array

**Found by** the independent review of `817c83f`.

**How it showed.** Ranks committed columns one by one. A batch that wrote another row was refused after 8.6 s.

**Cause.** A record cannot be staged over an [overlay](overlays.md). It merged that and was sent again, and by then the ranks had started another. Truncations and commits of over 256 pieces did the same.

**Fix.** The directory notes the transaction that is waiting to stage, and nobody adds to that array's overlay until it is decided. So the merge ends, however many entries it takes.
A truncation, and a large commit beside other writers, [cut both layers](bug-DIR4-overlay-that-cannot-be-merged.md) and need no merge.

**Cost.** The other ranks help with the merge and then cut the map, as they already did once the part was staged. The directory's snapshot has one more field at its end; one of format 4 is read without it.

**Tests.** `test_a_commit_is_not_refused_because_others_write_other_bytes`, `a_part_is_staged_although_other_ranks_commit_between_its_attempts`,
`nobody_adds_to_an_overlay_while_a_part_waits_for_its_merge` and `a_snapshot_of_format_4_ends_before_the_merge_waiters`.
