# DIR10: a snapshot raised `RangeLost` for bytes that it hides

**How it showed.** A snapshot was taken during a sweep, and so has two layers. When bytes of the lower one were lost, the intact bytes on top of them could not be read.

**Cause.** A begin checked each layer alone, and a read fetched both.

**Fix.** A begin that finds lost bytes in the lower layer takes the outline of the upper one away from them. A read that meets lost bytes is done again without what is hidden. The same holds under a batch's staged writes.

**Cost.** None without losses. The subtraction has a quarter of the answer's budget. If hundreds of lost entries lie under hundreds of separate boxes, it is given up, and the range still counts as lost.

**Tests.** `bytes_that_a_snapshot_does_not_show_cannot_make_it_lost` and `test_a_snapshot_reads_what_lies_over_lost_bytes`.
