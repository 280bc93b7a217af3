# RBK1: a second drain missed a reader on a silent node

**Found by** an independent tester (a model).

**How it showed.** A program opened a view on a drained node, which was then paused, cut off or restarted. `drain` said at once that it could be switched off, and the program died of SIGBUS.

**Cause.** The leader had no rule for a node that is drained already. The command asked the node itself, and took silence for no readers.

**Fix.** The leader's rule covers that drain too, by the node's last heartbeat.

**Tests.** `operations/test_programs_at_risk.py::a_second_drain_waits_for_a_reader_on_a_silent_node`.

**Cost.** Such a drain waits up to five minutes, unless it is forced. `status` shows it meanwhile, as any drain that waits for programs.
