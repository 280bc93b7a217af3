# CON60: voters that were each slow once they led passed the lead round

**Found by** the simulation. [The first attempt](passing-the-lead-round.md) gave a respite only to a leader that its peers had named.

**How it showed.** If whichever of three voters led had a slow disk, there were 14 leaders in 28 s. Each change drops every queued call, so an overloaded directory got still less done.

**Cause.** A leader that found itself slow gave way at once, to a voter that had just done the same.

**Fix.** Within 30 s of giving way, a voter does so again only for one that has not led in that time. Such voters are also preferred as successors.

**The old test measured something else.** The fake network tried a paused host every 200 ms, and the test's leader ran for 10 ms in each 100. So a message that missed it once missed it every time.
That leader was deaf, and Raft rightly replaced it. A real kernel keeps a stopped process's messages. The test now has the network do so, with the same stutter and the same bound, and passes with or without this fix.

**Test.** `engine::nor_is_it_if_whoever_has_it_has_a_slow_disk`.

**Cost.** If all voters have led within 30 s, a slow one may keep the lead until those are over.
