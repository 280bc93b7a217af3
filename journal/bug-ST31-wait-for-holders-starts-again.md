# ST31: repair waited for ever for holders that were nearly full

**How it showed.** In one of some 190 simulated pools, with three of eight nodes at 95% or more, one extent was still short of a shard after 12 minutes. That pool's seed was not kept.
One that is built to match does the same: one holder is full, and each of the next has room for a shard of one cut, but not of the next narrower.

**Found by** a simulation of tight pools, after the second fix to [ST20](bug-ST20-repair-narrows-for-passing-fullness.md).

**Cause.** A repair gives a full holder 4.5 s before it cuts narrower, and a node forgot that wait as soon as the holder took any shard. Each attempt starts with the widest cut. So a holder took the small shard of that cut,
turned down the larger one of the next, and was waited for anew, every time. Before a repair was tried again on the same node, its attempts were so far apart that the wait ran out between them.

The waits also came one after another, one for each cut. A node kept a repair only for the length of one, and the next node began with the first holder again.

**Fix.** The wait starts again only once the holder has taken as large a shard as it turned down. That goes for writers too. A node keeps a repair for 9 s, which is two waits, and its last attempt waits for no holder.

**Tests.** `engine::repair_ends_although_each_narrower_cut_meets_another_full_holder`, `roster::the_wait_for_a_full_holder_starts_again_only_once_it_has_taken_as_large_a_shard`.

**Cost.** A repair that has failed for 9 s may be cut narrower for a holder that was full only for a moment. Widening undoes that once there is room.
