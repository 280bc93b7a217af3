# OPT9: `renumber` as root kept every node down

**Found by** an independent tester (a model).

**How it shows.** Run as the runbook gave it, it succeeds on every machine, and leaves a file of root's that no node can open.

**Cause.** Only `upgrade` checked whose the folder is.

**Fix.** Every command that changes a stopped node's directory makes that check, and `renumber` does so before it touches the key. The runbook has `runuser`.

**Cost.** None.

**Test.** `faults/test_lost_and_moved_nodes.py::test_root_does_not_renumber_another_users_node`.
