# K123: an import merged different steps, and misordered dates in names

**Found** by an independent tester (a model). Three days of plain "hours" became one with `--overlap last`. November 2000 as `112000` came after January 2001 as `012001`.

**Cause.** The key was believed.

**Fix.** `--overlap` is refused where one file would replace all of another that differs, and both start alike by a key with no date. Leaving the repeated file out says the same with no doubt. Digits are refused if they are all dates with the year last that rise in another order. To refuse every number of six or eight digits would refuse `YYYYMM` and most step counters.

**What remains.** Each of these has the same files and options as a right use that the manual describes. An append by an undated key is also the remedy for a changed file. Files of one step whose key starts again are also a restart. Dates that are too coarse are also a rerun. Two runs whose dates alternate are also one run, given out of order.

**Cost.** A rerun with an undated key must leave the first run's file out.

**Test.** `transfer/test_keys.py::test_k123_*`, of which one is expected to fail.
