# ST44: a drain waits five minutes for a writer that has died (open)

**Found by** the simulation, in one of 200 new seeds: 7420167. Later, 3000007 met it too, and after other changes to the schedules, 3000014 and 3000058 instead.

**How it shows.** Two nodes are lost for good, and another is drained 14 s later. It holds nothing that is committed, and is still draining after the 90 s that the simulation allows. Nothing is lost.

**Cause.** The fix to [ST41](bug-ST41-a-drain-beside-a-silent-writer.md): a drain waits for the five minutes for which a silent node's uncommitted shards are kept. With that wait taken out, the seed passes.

**Why it is open.** The leader cannot tell a machine that has died in silence from one that is paused, so any shorter wait brings ST41 back for longer pauses. That bug cost a program its bytes, and is the worse one.
A real fix would have the draining node move those shards itself, and tell their writer when it returns. That needs a new protocol, and was not tried. The simulation's limit is unchanged, so new seeds can fail in this way.

**Test.** `engine::a_drain_ends_within_90_s_although_a_writer_has_died_in_silence`, which is expected to fail. `sim::every_promise_holds_when_bytes_stay_where_they_were_written` expects it of seeds 3000014 and 3000058, and fails if either passes.
The simulation reports it as `DrainsPastTheDead`, and `saltpan-sim` exits with a failure.
