# OPS7: a prepared drain left a pool of five with four voters

**Found by** an independent tester (a model).

**How it showed.** `status` said `healthy` with no note, and two losses then needed a rebuild.

**Cause.** A draining voter left without a successor, in any mode. The note for small pools counted draining nodes.

**Fix.** A prepared node keeps its vote unless another takes it. The note counts only the nodes that stay.

**Tests.** `a_prepared_node_keeps_a_vote_that_nobody_can_take` and `status_tells_of_a_pool_that_has_only_four_votes` in `tests/operations/test_what_is_safe.py`.

**Cost.** None.
