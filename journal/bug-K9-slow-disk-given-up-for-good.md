# K9: one slow disk made a pool that was 40% full refuse a rewrite

**Found by** the independent review of `817c83f`.

**How it showed.** With one of eight disks at 0.75 s, seven nodes filled up, and the slow one stayed at 39%.

**Cause.** Stripes [wait for a slow disk](short-of-flash.md) when flash is short. But one call or store that took 6 s gave the disk up for as long as it stayed slow. At that latency a shard takes several seconds,
so it was chance whether one did, and the first test of this often passed.

**Fix.** Once another node is 60% full, new stripes try a disk that was given up again. They do not while a store or an end call is running out of time, or while the disk takes over 2.5 s a call, which the leader now says.
Such a disk cannot take a shard in time, so the pool then has the room of the other nodes, as if it were down. So it has from about 1.5 s a call, where the disk is tried and its puts time out. That is known issue K17.
Two cures were built and tried, on arrays of 40% of the flash, with disks of 1.8 and 3 s a call. A timeout of 30 s for puts changed nothing: any store may have an end call waiting behind it,
and so gives slow disks up after 6 s. Letting users fill 97% while a disk is slow got one rewrite through on eight nodes, but not a second, and none on five. It also took the flash that repair needs, just when a disk is failing.

**Tests.** `test_room.py::one_slow_disk_does_not_make_a_pool_that_is_40_percent_full_refuse_a_rewrite`, and `engine::a_slow_disk_that_has_stalled_once_is_used_again_before_the_others_are_full`, which makes the stall certain.

**Cost.** One more field in heartbeats' replies. In a pool of up to eight nodes that is over 60% full, large writes go at the slow disk's pace. An end call that has many rounds of stores left can wait for it
more than once, and could be refused for time. That has not been seen: with disks of 0.2 to 2.4 s in simulation no commit was refused for time, and with real nodes the slowest end call took 5.1 s.
