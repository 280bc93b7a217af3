# ST8: rebalancing never ended once racks were uneven

**Found by** the independent review of `817c83f`.

**How it showed.** After a node was added to one of four racks, an idle pool of 192 MiB moved 10 GiB in 50 s.

**Cause.** The leader chose shards without regard to domains. The new node could not take them, so they went to the source's neighbour, and back.

**Fix.** It chooses only shards whose other holders are all outside the new node's domain. And a shard goes to that node as it is, or stays. Before, if the node's disk was full or
failing, the stripe was cut narrower for the others, which filled them.

**Tests.** `test_storage.py::rebalancing_comes_to_an_end_after_a_node_is_added_to_a_rack`, `directory::a_node_that_joins_a_rack_takes_only_shards_that_it_may_hold`,
`engine::rebalancing_moves_nothing_for_a_node_that_cannot_take_shards`.

**Cost.** None.
