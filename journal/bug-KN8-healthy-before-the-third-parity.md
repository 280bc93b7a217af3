# KN8: a pool of 12+3 was healthy while extents were still 6+2

**Found by** the record checker.

**How it showed.** Three of 16 nodes were wiped once the pool was `healthy`, and 700,416 and 1,392,640 bytes were lost, in 2 of 2 runs.

**Cause.** Health compared every extent with two losses. What was written while nodes were away is cut 6+2 and widened later, and a wide stripe that lacks one holder was not counted either.

**Fix.** The directory counts saved bytes without a third parity by their extents' size, and wide stripes that lack a holder. The leader adds up those that should have one, and any make the pool `degraded`.

**Tests.** `tests/faults/test_beyond_two_losses.py` now counts the shards at the first `healthy`, so it no longer needs luck. `status_counts_what_lacks_a_third_parity_until_it_survives_three_losses` in the engine covers both kinds.

**Cost.** A large pool is `degraded` for longer after an outage or an upgrade, and for good if it is too full to widen. Extents under 3 MiB still survive only two losses, by design.
