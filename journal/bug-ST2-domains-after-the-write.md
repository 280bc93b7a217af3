# ST2: failure domains were never checked after the write

**Found by** the independent review of `817c83f`.

**How it showed.** A pool was given its racks, or grew to a third, after data had been written. It said `healthy`, and the loss of one rack lost data.

**Cause.** Only writers kept shards apart. The directory's record of extents that share a domain was set only when a shard was taken back.

**Fix.** The directory keeps no such record. Whether a set of holders shares a domain follows from the membership, as its count of live holders does. So
commits, changes of domain, growth and old snapshots are all covered, and no command is decided differently. Such data is under-protected.

The leader plans its *spreading* (`scheduler/recutting.rs`): the widest layout, up to the extent's own, for which enough domains have room. With the same layout only
the shards that share move. A narrower one waits until the number of domains has been steady for 10 s. A node does exactly that, or fails at once.

Spreading fills no node beyond 85%, so that users can still write. Without room it rests, and the pool stays `degraded`, which is true. Repair and drains do not wait
for it: an extent that already shares a domain gets its shard back in the domain that has the fewest, and is spread afterwards.

**Tests.** `test_storage.py::a_healthy_pool_with_enough_failure_domains_survives_the_loss_of_one`,
`test_storage.py::data_is_spread_over_the_domains_that_a_pool_of_two_racks_grows_to`, `directory::data_that_shares_a_domain_is_under_protected_until_it_is_spread`,
`directory::spreading_leaves_users_room_and_rests_if_it_has_none`. In the simulation, every third seed from 20,000,000 on moves nodes between domains,
waits for status to say that all is well, and destroys the shards of two domains.

**Cost.** One more kind of task in the protocol; no format changes. Old data is rewritten, and takes the flash that new data would: three copies in a pool of three domains.
A transaction that is open while the domains change [spreads its own extents](bug-ST15-open-transaction-and-new-domains.md).
