# STO2: a dead drive in the only node of a third domain refused every commit

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** In racks of two, two and one nodes, the lone node's drive died and its process ran on. Every commit was refused after 8 s, and `status` named no drive.

**Cause.** Writers [fall back on two domains](bug-ST12-only-node-of-a-third-domain.md) only if the third is down, and this node kept its lease.

**Fix.** A node whose drives have [all failed](bug-STO3-dead-only-drive-counted-as-healthy.md) says so to each writer, which then counts it as down, both to place an extent and to judge
its spread. It keeps its lease, since giving that up would end its programs' transactions and hide the shards that it can still read.

**Test.** `engine::commits_go_on_beside_a_dead_drive_in_the_only_node_of_a_third_domain`.

**Cost.** The first commits wait about 3 s for the drive to fail its probes. All are in two domains, and under-protected, until it is replaced. `drain` takes the node only once it is stopped.
