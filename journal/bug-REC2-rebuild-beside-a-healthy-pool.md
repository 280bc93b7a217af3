# REC2: Rebuilding one stopped node took a healthy pool back

**Found by** the independent review of `817c83f`.

**Seen.** `rebuild-directory --config --yes` succeeded beside seven running nodes. Within 3 s of that node's start, all that was saved since it went down was gone.

**Cause.** The command asked no other node; then as [REC1](bug-REC1-rebuilt-node-starts-last.md).

**Fix.** The command refuses while a member or a seed answers, also with another key. The node checks again as it starts. [The design](histories.md) has the rest.

**Tests.** `test_recovery.py`: `rebuilding_one_stopped_node_does_not_take_a_healthy_pool_back`, `a_rebuild_is_refused_while_other_nodes_run`.

**Cost.** The command waits up to 2 s for machines that are silent.
