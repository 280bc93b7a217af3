# DS42: a region relabelled a long run of zeros

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** After an append or a truncation, a region of one variable changed labels of 0 in an integer coordinate, for the other variables too. So it did after a restore.

**Cause.** Such zeros take no flash, so `locate` does not find them. The directory notes where they were written, but the only way to ask was `wait_for_change`, for which any
change of length is a yes. A restore passed over them.

**Fix.** `Query::Written` asks for those notes alone. A truncation drops the notes on the rows that it cuts off, so that a template can follow. A restore first writes zeros to each
coordinate whose fill value is 0. That takes milliseconds at any size. At first it took a view of them, which left out coordinates of over 32 TiB, and failed under `ulimit -v`.

**Tests.** In `tests/datasets/test_repeats.py`, `a_region_does_not_relabel_a_long_run_of_zeros` and the three after it. In `test_crossed_labels.py`, `a_restore_keeps_zeros_as_labels_*`.

**Cost.** One more call and one more query in the protocols. The directory may say yes wrongly: beside a tile of zeros, beyond 4,096 runs, or where format 4 cut rows off.
A restored template counts as written. A region that fills in such labels must then have all the variables.
