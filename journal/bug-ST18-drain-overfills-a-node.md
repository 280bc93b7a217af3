# ST18: an accepted drain left a node 99% full for good

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** One of nine nodes was drained, and one of the others was small. It ended 99% full while the rest were a third full, and took no more writes.

**Cause.** The [estimate](bug-ST10-drain-misjudges-room.md) cuts a stripe narrower once a node would pass 90%, but repair does so only once it is quite full. Rebalancing could not help, since it keeps the layout,
and every other node had a shard of each stripe.

**Fix.** The leader *relieves* a node that is over 90% full, by the directory's count of its shards: it has extents cut anew without that node, in their own layout if there is room, and else with one or two data shards fewer. It uses the tasks of spreading, so it moves
only what is fully protected, and takes no other node beyond 85%. That also helps a node that repair has overfilled.

Stopping the drain itself at 90% was the other choice. But a drain that is a little off its estimate would then cut ever narrower, and never end.

Nothing is relieved in a pool that is over 80% full as a whole, where narrower stripes would not fit, and widening would undo the work. Rebalancing evens out such a pool.

The directory's count left out each shard's padding and checksums. So a node with small shards could stay over 90%, which was [ST29](bug-ST29-checksums-not-counted.md).

**Tests.** `engine::a_drain_that_is_accepted_leaves_no_node_over_90_percent_full`, `engine::nodes_that_a_drain_has_overfilled_are_relieved_and_the_pool_then_rests`.

**Cost.** The node is still overfull until some ten seconds after the drain, and some shards move twice.
