# Voters that pass the lead round

On seed 20371118 of the simulation, three voters were each named as slow once they led, and gave way within half a second. A begin raised `Unavailable` (CON60).

A leader that only its peers find slow now gives way at most every 30 s. With that change alone, the seed passes on `bfc7fe74`. Other changes have since moved its schedule.
The cost is that a slow node which wins the lead back within 30 s may keep it until those are over.

CON60 is still open. In `engine::the_lead_is_not_passed_round_if_whoever_has_it_seems_slow`, whoever leads a pool of three stutters, for 28 s:

| Each stop | Leaders in turn, before | After |
|---|---|---|
| 90 ms | 14 | 11 |
| 190 ms | 3 | 7 |

Each figure is from one seed. Why those leaders give way has not been looked into. A leader's own complaints have no respite once it has seen a quick round, so they are the next thing to try.
