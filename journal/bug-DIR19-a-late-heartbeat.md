# DIR19: a late heartbeat took an old version from under a view

**Found by** a developer, who followed up a suspicion that a deposed leader could answer the wait of [DIR1's fix](bug-DIR1-snapshot-goes-under-a-view.md).

**How it showed.** A heartbeat was held up on its way to the leader. Its node then began a read of an old version, and that leader was elected anew. The heartbeat arrived, the version was collected,
and the read raised `Unavailable`. A view would have given SIGBUS. Simulated.

**Cause.** The begin waits until a leader has its pin. Sequence numbers keep that leader from going back to an earlier report, but a leader of another term has not seen them. It took a report from before the pin,
and could collect by it after the `Barrier`. So the suspicion was right, and needs no deposed leader. With one, the early report reaches the new leader first, and the old one then answers the wait.
A deposed leader's answer alone did no harm: the new one collects nothing until the node has reported to it, or has lapsed, which keeps every version.

**Fix.** A heartbeat names the term of the leader to which it is sent. Any other leader renews the lease, takes no report from it, and asks for the pins. A node sends one heartbeat at a time, and the term that it knows
never falls. So every report without the pin is for the term that answered the wait, where its sequence number is too low, or for an earlier one, whose collections come before the `Barrier` or never.

**Cost.** Up to ten bytes in each heartbeat. If the same node is elected twice running, the others may each need one heartbeat more before anything is collected. Nothing that is saved has changed.

**Test.** `engine::a_late_heartbeat_takes_no_old_version_from_under_a_view`.
