# ST27: repair never started while the lead kept changing

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** In the record of seed 9315 two of twelve nodes died, and 150 s later the pool was not seen to be protected again. The machine was overloaded, and the lead
changed 38 times. No leader that was elected in that time lasted 12 s, and only one lasted 10 s.

**Cause.** Repair waits 10 s for a restart, or 3 s for data that has no spare left. Only the leader timed that, from its own start. So each new leader began the wait again.

**Fix.** Every replica counts how long each node has been out of service (`Absences`), and a new leader starts from its own count. Time without a leader does not count, since no node can
come back then. A replica that has just started counts from then, so after a power cut the wait is whole.

**What it does not change.** A leader that gets too little of a core to send its heartbeats is still deposed, and calls still wait meanwhile. The leader's other timers still start again.

**Tests.** `repair_starts_although_no_leader_lasts_as_long_as_its_wait_for_a_restart`.

**Cost.** None in format or protocol. A node that is away for over 10 s across a change of leader now has its shards made anew, as it would under one leader.
