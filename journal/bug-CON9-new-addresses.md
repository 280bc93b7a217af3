# CON9: a pool whose machines all had new addresses did not restart

**Found by** the independent review of `817c83f`.

**How it showed.** All five nodes ran, with two seeds, and `status` asked for the other three or a rebuild.

**Cause.** Only the seeds heard where the others were, and nobody passed that on. Also, a non-voter that had moved counted as silent until it had joined,
which needs a leader. So a moved pool with one voter lost waited for ever.

**Fix.** A report names the voters that its sender has heard at new addresses. These are only hints, of further addresses to poll. They are taken only by a
node that has moved itself, and only from its seeds or from another moved node. So no node of an original learns of a [copy](histories.md) in this way, and two
copies do not meet through one. A non-voter that has moved now checks that its old address is deserted, as a voter does, and then counts.

**Tests.** `test_a_pool_restarts_with_new_addresses_if_one_seed_runs`; `moves.rs`.

**Cost.** One more field in reports, and the nodes' protocol is 4. A copy of a non-voter's disk can vouch in a recovery poll while its original is out of reach; if it
is old, that is one more old disk.
