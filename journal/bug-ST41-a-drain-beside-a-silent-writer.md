# ST41: drains cost a silent node its open writes

**Found by** an independent tester of the core, with real processes.

**How it showed.** A node was paused for ten seconds under an open `write` view. Three others were drained meanwhile, one at a time, and switched off. The node came back to a healthy pool, and its program
waited three minutes and died of SIGBUS. It should have reached its end call, and been refused. No committed byte was lost.

**Cause.** Only a writer's node can move uncommitted shards, so a drain waits for each node's word. It waited only for those that had a lease, although a silent node's shards are kept for five minutes.

**Fix.** A draining node's heartbeat names the nodes out of service that have undecided shards on it. Its drain does not end while such shards are kept for a node without a lease.
The heartbeat must be from after that lease ended, and after the sender has gone through its own flash.

**Cost.** One more field in a heartbeat. Nothing that is saved has changed. If a machine falls silent with writes open, drains of the nodes that hold them wait for up to five minutes, counted anew by a new leader.
`drain` says so. They do not wait for a node whose process is known to have ended, or that had no such writes. Retiring a node that is down does not wait either. That also let through a node that went down during its drain: [ST43](bug-ST43-a-draining-node-that-is-away.md).

**Tests.** `engine::a_drain_waits_for_the_open_writes_of_a_silent_node`, `engine::a_drain_waits_for_a_silent_node_only_while_writes_are_kept_for_it`.
