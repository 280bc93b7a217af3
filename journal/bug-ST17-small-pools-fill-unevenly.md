# ST17: a pool a little larger than a stripe refused writes at under 80% full

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** In the simulated runs of maintenance, nine or ten nodes gave `NoSpace` with no fault: most were 87% full, and one 60%.

**Cause.** On a short ring the [copysets](placement.md) overlap, so some nodes are in nearly every stripe. Once too many of them were full, stripes were cut narrower, which filled the pool faster still.
Rebalancing did not mend it: it evened the pool out closely only once a node held 90%, and users are refused before that.

**Fix.** In a pool of under three times a stripe's width, a new holder that is a third full gives way to a node that is four points emptier. Rebalancing aims at 95% of the mean once any node is 80% full.

**Tests.** `engine::a_pool_that_is_a_little_larger_than_a_stripe_fills_evenly`, `engine::after_any_maintenance_the_pool_heals_rests_takes_writes_and_survives_two_losses`.

**Cost.** Such pools use more sets of holders, so more triples of losses are fatal, and series take more of the directory's memory. A writer whose own node is among the fullest keeps fewer shards on it. Nearly full pools move more data.
