# CON60: voters that all seemed slow passed the lead round

**Found by** the simulation, on seed 20371118.

**How it showed.** After two voters were lost, each of the other three was named as slow once it led, and gave way within half a second. A begin raised `Unavailable`.

**Cause.** A leader that its peers named always gave way, however lately it had done so before.

**Fix.** It does so for that reason at most every 30 s, as it already did for a fitful link or a process that keeps stopping.

**Test.** `sim::voters_that_all_seem_slow_keep_a_leader`.

**Cost.** A slow node that wins the lead back within 30 s keeps it until those are over, unless it finds its own flash or link slow.
