# ST3: after a reboot, a small pool refused every write for good

**Found by** the independent review of `817c83f`.

**How it showed.** One of eight nodes was away for 25 s at 78% full. Afterwards seven were at 90% and one at 18%, and every write raised `NoSpace`.

**Cause.** Repair cut the stripes narrower to fit the survivors. Nothing widened them again, and rebalancing served only a node that had come back empty.

**Fix.** A node that is 80% full gives shards to any that is short of its share, which needs no room on the full one. And the task that [spreads](bug-ST2-domains-after-the-write.md)
also *widens*: an extent that is narrower than the domains, its size and every node's settings allow is cut anew, once one of its holders is a third full. For one more shard in
a wide stripe that is 60%, since below it writers leave a slow holder out on purpose. Widening only adds data shards, so it ends. It frees flash, so it may take a node up to five
points beyond the pool's mean. With the limit of spreading, five nodes that had been 78% full stayed at 97, 91, 97, 76 and 76%.

Repair still narrows up to all of the flash: protection comes first, and writes may be refused until the nodes are back.

**Tests.** `test_storage.py::a_pool_takes_writes_again_after_nodes_have_rebooted`, `directory::narrow_stripes_are_widened_when_flash_is_short_and_not_before`,
`directory::a_pool_that_narrowing_has_filled_to_the_brim_returns_to_its_layout`, `engine::widening_under_faults_loses_nothing`.

**Cost.** Heartbeats say how their node cuts extents. Data that was narrowed is written once more, as is data from when the pool was smaller. While any node is a third
full, the leader looks at about 8,000 extents a second.
