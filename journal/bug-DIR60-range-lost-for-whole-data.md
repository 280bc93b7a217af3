# DIR60: a stuttering leader made a begin raise `RangeLost` for whole data

**Found by** the simulation, on seed 8370768.

**How it showed.** The leader stuttered while another voter's link was slow. Most nodes' leases ended, and a begin got `RangeLost` for bytes that could be read seconds later.

**Cause.** The directory counts a node without a lease as gone, and a begin passed its word on at once.

**Fix.** A begin that hears `RangeLost` first calls the nodes that count as down. If one answers, or the membership has changed meanwhile, it asks again, for up to 5 s.
That covers every way in which a running node can lose its lease. The other choice, that a leader which has been stopped ends no leases, covers one.

**Tests.** `engine::a_begin_waits_for_holders_that_have_lost_only_their_leases`, `sim::a_stuttering_leader_beside_a_slow_voter_calls_nothing_lost`.

**Cost.** `RangeLost` takes one more question to the directory, and every 5 s up to half a second if the dead machines are silent. Such a leader can still end sound nodes' leases, which refuses their open writes.
