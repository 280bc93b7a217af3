# OPS2: a drain neither returned nor failed while a directory-only node was down

**Found by** an independent tester (a model).

**How it showed.** `drain` of a data node printed "its vote is moving" without end.

**Cause.** The command counted the voters that it wanted by a rule of its own, and took that wait for progress.

**Fix.** The leader names the voters that it wants. A wait for votes fails after a minute. A sibling: a dead voter that nobody could replace never left the voter set, so it could not be retired. It now leaves as a draining one does.

**Tests.** `a_drain_ends_while_a_directory_only_node_is_down` and `a_dead_voter_is_retired_although_nobody_can_take_its_vote` in `tests/operations/test_what_is_safe.py`.

**Cost.** If a new voter needs over a minute to learn the directory, the command must be run again.
