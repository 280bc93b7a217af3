# CON60: voters that all seemed slow passed the lead round

**Found by** the simulation, on seed 20371118.

**How it showed.** After two voters were lost, each of the other three was named as slow once it led, and gave way within half a second. A begin raised `Unavailable`.

**Cause.** A leader that its peers named always gave way, however lately it had done so before.

**Fix.** It does so for that reason at most every 30 s, as it already did for a fitful link or a process that keeps stopping.

**Test.** `engine::the_lead_is_not_passed_round_if_whoever_has_it_seems_slow`. The seed passes on `bfc7fe74` with this change alone. Other changes have since moved its schedule.

**Cost.** A slow node that wins the lead back within 30 s keeps it until those are over, unless it finds its own flash or link slow.
