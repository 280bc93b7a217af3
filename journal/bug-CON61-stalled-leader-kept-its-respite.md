# CON61: a leader whose flash had stalled kept the lead, if all voters had just led

**Found by** the simulation's seed 14000609, at `b2aa233e` with [one change](swapping-around-tiles.md) that had no part in it. Later commits give that seed another run.

**How it showed.** Slow links passed the lead through all five voters between 7 and 14 s. At 30.4 s the leader's disk began to take seconds for each call. It gave way at 39.7 s, and three begins raised `Unavailable` just before.

**Cause.** The fix of [CON60](bug-CON60-the-lead-went-round.md): within 30 s of giving way, a voter does so again only for one that has not led in that time. The leader waited until the first of the others had been out for 30 s.
That respite is for delays that any leader would have. It also held a leader that applied nothing.

**Fix.** There is no respite once the leader's flash has lacked, for a second, one entry that a quorum of the others has synced. In the same build the seed's leader now gives way at 31.5 s, and the seed passes.

| Option | Against |
|---|---|
| No respite for any complaint about flash | That is CON60 again, whose leaders took 200 ms for each call. |
| A shorter respite | Any that is over a few seconds can still outlast a begin. |

**Test.** `consensus::a_leader_whose_flash_stalls_gives_way_although_all_have_just_done_so`. CON60's tests are unchanged.

**Cost.** If every voter's flash stalls for a second as soon as it leads, the lead goes round about once a second. A leader whose *link* is slow still has the respite.
