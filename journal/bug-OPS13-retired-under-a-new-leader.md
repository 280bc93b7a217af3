# OPS13: a new leader retired a paused node under its programs

**Found by** a developer (a model), as a case that [the rule for drains](what-is-safe.md) left open.

**How it showed.** A node was paused while a program there held a view. Its lease ended, the lead changed, and a `drain` then said at once that it could be switched off.

**Cause.** A leader that had never heard the node took the drain for the operator's word that it had no programs.

**Fix.** That exception is gone. A leader with no heartbeat to go by waits for as long as the pool keeps the node's versions. Meanwhile it probes the node, and stops waiting if it finds that the process has ended.

**Tests.** `directory::so_does_that_of_a_node_whose_lease_an_earlier_leader_ended`, and the one after it.

**Cost.** If the lead changes within five minutes of a machine's death, its retirement waits until five minutes after that change, or for `--force`. Only on the leader's own machine can a process be known to have ended.
