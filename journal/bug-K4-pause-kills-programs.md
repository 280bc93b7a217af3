# K4: a short pause of its own node killed a program

**Found by** the independent review of `817c83f`.

**How it showed.** A node was paused for a few seconds. Half a minute after it came back, its programs died of SIGBUS: readers of a version that had been replaced, and
writers that came back to their own writes (also CL2's second case).

**Cause.** The end of a lease freed the node's pins and its uncommitted shards with its locks. A first attempt kept the last reported pins in the leader's memory. That missed
uncommitted shards, pins that no heartbeat had named, and any change of leader, as when the paused node was the leader.

**Fix.** A lease that ends in silence is logged as a `Lapse`. It frees the locks and refuses the open transactions as before. But the directory keeps every version that exists
at that moment, so no list of pins is needed, and calls none of that node's uncommitted shards garbage. The leader logs a `Release`:

- of the versions, when the node is back and has reported its own pins;
- of the shards, when it is back and the last of its lapsed write transactions has been dropped;
- of both, when it has been silent for five minutes, counted anew by each leader;
- of both, while it is silent and any node turns a shard down for want of room, the pool's flash is 7/8 full, or the directory is half full.

Nothing is kept once another process has joined as the node, or if its machine refuses the leader's connection, which means that the process has ended.

**Cost.** While a node is silent, the flash can hold one more copy of every array that is overwritten or deleted, the old versions that existed when its lease ended, and all
that its open transactions had sent. Versions that are written later are collected as usual. The pool pays for the old versions; the shards count against their writer.
A dead node's lease ends one TCP connection later, a frozen or cut-off one's at most 0.1 s later. The heartbeat has two new fields, the log two new entries, and the directory's snapshot two new fields.

[K13](bug-K13-silent-node-loses-bytes.md) and [K14](bug-K14-half-full-directory.md) have since narrowed the last of those releases, and what counts as an ended process.

**Tests.** `test_a_pause_of_its_node_does_not_kill_a_program`, `test_a_writer_whose_node_was_paused_gets_refused`, and `directory/tests/directory/lapses.rs`.
`hazard_3_a_new_leader_collects_only_once_every_node_with_a_lease_has_reported` now expects the release after five minutes, within the same 1.5 s.
