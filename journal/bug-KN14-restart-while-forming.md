# KN14: a restart broke a team that was forming

**Found by** the documents' own admission.

**How it showed.** A clean restart of a node gave `TeamBroken` if some rank had not joined, or had made no call.

**Cause.** Only teams that had a place in the tree, and had used their shared memory, were handed over.

**Fix.** Every team is handed over, and registers again under the same nonce. A join that gets no answer is repeated. A node's ranks fetch their shared memory together.

**Cost.** None.

**What is left.** A restart in the instant when only some ranks have that memory still breaks the team. A rank that hangs cannot be told from one that computes, so only a time limit ends its job.

**Tests.** `test_a_team_that_is_forming_outlives_a_restart`, `test_a_team_outlives_a_restart_while_one_of_a_nodes_ranks_has_made_no_call`.
