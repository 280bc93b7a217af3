# RCD1: a large snapshot did not outlast a pause

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** An open snapshot of over 16,384 arrays lost its version when its node was paused or stopped for 7 s.

**Cause.** It was too large for a transaction, so an open batch kept its version. A batch ends with its node's lease.

**Fix.** A snapshot of any size is made of pins. See [pinning a tree](pinning-a-tree.md).

**Test.** `groups/test_pins.py::test_a_snapshot_of_very_many_arrays_outlasts_its_nodes_faults`.

**Cost.** A nameless snapshot must fit its user's share of the node: about 98,000 arrays at 256 MiB, and 390,000 from 1 GiB up. A named one has no such limit.
