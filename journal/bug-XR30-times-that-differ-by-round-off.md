# XR30: restart times that differed by round-off were stored twice

**Found by** an independent tester (a model), as a lead.

**How it showed.** Float32 days from two dates gave more than 72 steps for 72 hours, even with `--overlap last`. So did doubles one bit apart, and plain seconds in two types.

**Cause.** Round-off was allowed only on grids, and never in a series.

**Fix.** Labels of different files are one if they differ by their last two bits, and by at most a sixteenth of the shortest step. A time's bits are those of its count from its own date.

**Tests.** `tests/transfer/test_restart_labels.py`.

**Cost.** Such files need `--overlap`, even if their values agree. Two files of one step each show no step length: their dates are one only within a second, and numbers with no date stay two.
