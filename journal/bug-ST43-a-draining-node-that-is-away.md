# ST43: a drain stopped waiting for a silent writer when its own node was away

**Found by** an independent tester of the fix to [ST41](bug-ST41-a-drain-beside-a-silent-writer.md), with real processes.

**How it showed.** A node was paused under an open `write` view, and the drain of another waited for it. The draining node was paused for four seconds, and came back drained, with the writer's shards still on it.
It was switched off, and two more nodes were lost. The program waited three minutes on its view, and died of SIGBUS. No committed byte was lost.

**Cause.** The leader asked about a silent node's writes only while the draining node had a lease. Without one, it was taken for a node that is being retired.

**Fix.** A node that lost its lease after its drain began cannot say whose writes it holds, so its drain waits while shards are kept for any other silent node. One that was down before its drain, or whose last heartbeat shows that it never heard of it, is retired at once, as before.
Without that last clause, two nodes that died just before their drains waited for each other, which `engine::two_retired_nodes_heal_what_neither_could_alone` showed.

**Test.** `engine::a_drain_waits_for_a_silent_writer_although_its_own_node_goes_away`.

**Cost.** If a node dies during its drain while another is silent, the drain ends up to five minutes later, even if that one had no writes open. So does that of a node that died just before its drain, if the leader changed too. Formats and protocols are unchanged.
