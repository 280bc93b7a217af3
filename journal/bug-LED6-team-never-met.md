# LED6: a team never met in a partial partition

**Found by** an independent tester (a model).

**How it showed.** With one node cut off from two others, 10 of 50 jobs never started.

**Cause.** A team needs one of its three homes to hear from every node, and there was none.

**Fix.** A node that cannot reach a home registers through other nodes, in turn. A timeout was not used, since it cannot tell this from a rank that is slow to start.

**Cost.** About 2 s for each route that fails.

**Tests.** `test_jobs_start_while_a_node_is_cut_off_from_some`.
