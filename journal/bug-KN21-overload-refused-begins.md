# KN21: an overloaded directory refused begins

**Found by** a developer (a model), [at 65,536 ranks](separate-machines-0.3.md).

**How it showed.** On one machine: twelve stand-ins whose Raft threads each had 3% of a core, and 24 read-only begins of 16,000 ranges at once. Twenty raised `Unavailable`, with no fault.

**Cause.** Every call to the directory had 8 s, whether the leader was gone or had a queue. One that was sent again went to the back, while the leader still did the work of the first.

**Fix.** One type, `Timeout`, says when to give a call up. A call with no promised end goes on for as long as the leader answers anything from its node, as it does heartbeats ahead of every queue.
It still ends after 8 s if the leader is silent, or keeps dropping it. Waits for other calls, such as for a thread's last locks to be freed, follow the same rule.
A program waits for as long as its node answers a ping, and no longer for a fixed 30 s. That covers batches, pins and lookups that are behind thousands of other calls, and replaces the special case for snapshots.

With that, all 24 begins succeeded, in 25 to 50 s. Each figure is of one run. It has not been run again on 512 nodes.

**Tests.** `engine::begins_wait_their_turn_at_an_overloaded_directory`, and the one after it.

**Cost.** A call can take up to ten minutes where it failed after 8 s. A begin that has long been queued when the quorum is lost fails up to 20 s after that.
