# K3: setting a long column hung, or failed at its end

**Found by** the independent review of `817c83f`.

**How it showed.** `y[:, 0] = 1` on 300,000 rows crawled at a page in 8 s, with its lock held. With fewer rows it did all the work, and then raised `NoSpace` or `ValueError`.

**Cause.** Each page was a run of its own, in the node's memory and then in the directory's. Once the runs had filled the user's share, every call waited 2 s for room and failed.

**Fix.**

- Beyond 87,000 separate stretches in a transaction on nodes of 256 MiB (up to 262,000 on large ones), a block that has at least four, and more than its share, is written whole (`engine/transaction/islands.rs`).
  The bytes between are those that the transaction sees under its lock. A write-only range that has no view is left alone.
  With a limit of 26,000, a column of 100,000 rows, which the directory has room for, took three times the flash and raised `NoSpace`.
- A range of many runs leaves 1 MiB of its user's share free, so calls do not wait for it.
- The pager sends no store after one has failed; [CL2](bug-CL2-doomed-writers.md) says where the bytes go.

**Cost.** Such a transaction reads and writes up to 64 times the bytes of its further pages, and those count in its owner's quota. On nodes of 256 MiB an otherwise empty directory
takes over 130,000 stretches, and on nodes of 4 GiB over 500,000. So a column between the two limits needs more flash than it did. Pages that lie over 256 KiB apart stay separate: if the node or the directory has no memory for so
many, the end call raises.

**Later.** [K18](bug-K18-long-columns-of-tiles.md) extends this to tiles, and [K19](bug-K19-several-long-columns.md) to several ranges.

**Tests.** `test_setting_a_column_of_300000_rows_ends`, `test_setting_a_long_column_commits`, `test_a_column_of_too_many_long_rows_raises_soon`, `test_a_long_column_leaves_the_bytes_between_as_they_were`,
`test_a_column_that_fits_in_one_commit_writes_only_its_pages`, `scattered_pages_keep_to_the_limit_and_a_walk_over_all_columns_fills_nothing`.
