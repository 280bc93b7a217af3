# DIR10: a snapshot raised `RangeLost` for bytes that it hides

**Found by** the independent review of `817c83f`.

**How it showed.** A snapshot was taken during a sweep, and so has two layers. When bytes of the lower one were lost, the intact bytes on top of them could not be read.

**Cause.** A begin checked each layer alone, and a read fetched both.

**Fix.** A begin that finds lost bytes in the lower layer takes the entries of the upper one away from them. A read that meets lost bytes is done again without what is hidden. The same holds under a batch's staged writes.

**Cost.** None without losses. If one answer has too few steps for the subtraction, it is [finished in pages](bug-DIR12-steps-over-lost-tiles.md). The first fix gave up instead,
so 400 separate columns over 300 lost rows still counted as lost.

**Tests.** `bytes_that_a_snapshot_does_not_show_cannot_make_it_lost`, `hundreds_of_lost_rows_do_not_make_hundreds_of_columns_over_them_lost`,
`test_a_snapshot_reads_what_lies_over_lost_bytes` and `test_a_snapshot_shows_the_right_bytes_around_a_box_that_hides_lost_ones`.
