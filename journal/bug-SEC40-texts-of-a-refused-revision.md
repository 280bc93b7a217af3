# SEC40: one revision stalled every commit for two seconds

**Found by** the hostile-user fuzzer.

**How it showed.** The hostile-user fuzzer's first large revisions. One named the same array 100,000 times, to put 512 KiB into its attributes. It was turned down, but nobody committed for 2 s. Without it, the same episode had no pause over 0.3 s.

**Cause.** To check each place, the directory built its new text and dropped it. The budget allows for a gigabyte of copying, but a node maps each large allocation anew, which costs far more.

**Fix.** The checks take lengths. A text is built only once its owner is known to have room for it. An entry spends the same steps as before, so logs replay as they did.

**Cost.** None.

**Tests.** `a_revision_that_is_turned_down_builds_none_of_its_texts`, and episode 1 of seed 1 of the fuzzer with `SALTPAN_HOSTILE_REVISIONS=1` and `--only raw-forbidden,raw-random,raw-large-changes,raw-queries`.
