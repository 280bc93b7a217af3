# FNL6: one user's small calls queue on one node (open)

**Found by** an independent tester (a model), in [the release check](../bench/results/release-check-0.4.txt) with seed 91000.

**How it showed.** A small update on an unharmed node took 10.03 s: 5.27 to begin, and 4.75 to end. The leader's disk was slow, and the lead moved twice. Nothing was lost.
For 14 s that user's small calls on that node took a median of 7.9 s and ended in bursts, while other users' there took 0.1 to 0.2 s. So it is a queue, and not only the machine, whose load was 160.
RCK7 was alike, and so may have been the stalls of 10 to 18.5 s in the history checker's seed 88109, at a load of 256.

**Guesses,** neither confirmed. Past four commands a user's go in one group at a time, which is answered as a whole (`consensus/client/submitter.rs`). Or fetches of a map of 437,000 entries held that user's places for calls.

**Why it is open.** It was found in the last check before the release, and its cause is not known.

**Test.** `faults/test_record.py::no_small_update_waits_ten_seconds_behind_its_users_other_calls`, under `--rare-bugs`. It repeats that run's command, and has not been run since.
