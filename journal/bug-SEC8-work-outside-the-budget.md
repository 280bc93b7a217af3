# SEC8: one commit or restore stalled every voter for 6 to 19 s

**Found by** the independent review of `817c83f`.

**How it showed.** A user with a quota committed 8,192 rows over 8,192 columns, and nobody could commit for 17 s. A thousand tiles over 131,072 runs did
the same through the overlay, with no quota, and so did restoring a snapshot that had an overlay.

**Cause.** Three counts searched the map once for each piece or tile of a write, with no budget: what a commit adds to a quota, how many entries it
replaces, and how many bytes an overlay hides. The cost was the product of the new entries and the old.

**Fix.** All three search along the write's outline, which for a job's tiles is one box (`under_writes`). The first two spend the entry's budget, so a
commit that is still too costly is staged in small records, as any other is. A commit's overlay reuses the count that chose it. A restore counts
after the point where it could fail, so that count has a bound of its own, and the array counts as larger until the merge if it is cut short.

A search under a tile also skips the entries between its runs, which alone cured the thousand tiles. The searches that remain without a budget repeat one that has been paid for, or are charged as soon as they end.

**Cost.** A commit of a user with a quota needs a few more steps, and may be logged once more with a larger allowance.

**Tests.** `test_one_commit_does_not_stall_the_directory_beyond_its_budget`, `test_the_commit_of_a_user_with_a_quota_stops_nobody`,
`test_restoring_a_snapshot_stops_nobody` and `a_quota_does_not_multiply_the_work_of_a_commit`.
