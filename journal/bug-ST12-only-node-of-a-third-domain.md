# ST12: the only node of a third domain was a single point of failure

**Found by** the independent review of `817c83f`.

**How it showed.** Two racks and one more machine. When that one died every commit was refused, and `drain` would not retire it.

**Cause.** Placement wanted three domains as long as the membership had three, whether or not they were up.

**Fix.** When only two domains are up, for want of one or two nodes, an extent gets three copies over both. That survives the loss of either, or of any two nodes.
It counts as under-protected, and is [spread](bug-ST2-domains-after-the-write.md) when the third is back. `drain` retires such a node. A pool of three larger domains that loses one
still refuses writes, as a pool of three nodes does.

Repair never puts all of an extent's shards in one domain. At first it did, when one of the two racks was then away for 10 s, and they stayed there after the rack was back.

**Tests.** `test_storage.py::jobs_go_on_when_the_only_node_of_a_third_domain_is_lost`, `engine::repair_never_gathers_all_copies_in_one_domain`.

**Cost.** A commit that would have been refused is now acknowledged in two domains. Until it is spread, losing both of them loses it.
