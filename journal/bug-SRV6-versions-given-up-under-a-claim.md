# SRV6: a restarted node gave up versions that its programs were claiming

**Found by** reading, after two leads: a served version was lost in outages of 7 s, and in `tests.record` (seed 7131) a view whose version was gone took 89 s to die.

**Cause.** After a crash the pool keeps a node's versions until 10 s have passed without a claim. That was a deadline from the *start* of the last claim, so it also passed:

- while a claim waited for a leader. That claim has a pin, but a server claims its versions one after another, so the later ones were lost;
- while the node was paused.

The ranges of a clean stop's handover expired by a like deadline.

**Fix.** Only time in which programs could have claimed, and did not, counts: short sleeps are added up while the node is in service and no claim is under way.

**The 89 s.** The directory called a collected version `Unavailable`, like a passing fault. So the node tried again, the program repeated its claim, and a load waited out 60 s for the node and 30 for the pool.
A reader that names a version which is gone now gets the reason `NotKept` at once, and that is final.

**Wrong guesses.** The windows of [absent readers](absent-readers.md) hold up: a pin is either in the last report or at a version from its horizon on, and a leader without a report keeps everything.
A claim that waits for the holders of a starting pool lost nothing either, and nor did a single claim during a partition.
One run of that seed after the fix broke no promise.
Neither lead's record was kept, so that these were their causes is not shown. The record's episode has two of five nodes away for 25 s, where a release for room is allowed, and its judge objected only to the time.

**Left.** A first read waits only 1 s for the leader to hear that its node has readers. If the same leader hears nothing more before the node's process exits, it keeps nothing.
This has not been shown. In the engine's simulation, each of five nodes was cut off at 30 moments in the first 12 ms of such a read, and killed as the begin returned. All 109 begins that succeeded had their version afterwards. A report that is held up while the begin's own question passes was not tried.

**Tests.** In `engine::restarts`: `a_pause_` and `a_partition_does_not_use_up_the_time_that_readers_have_to_return`, and `a_reader_that_returns_late_gets_an_error`. The handover's deadline has none of its own.
