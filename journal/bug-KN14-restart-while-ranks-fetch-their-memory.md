# KN14: a restart broke a team whose ranks were fetching their shared memory (fixed in part)

**Found by** a developer (a model), as the remainder of [the first fix](bug-KN14-restart-while-forming.md).

**How it showed.** A node stopped when some of its ranks had their shared memory, and the team broke.

**Cause.** The memory is not handed to the node's next process, so the other ranks would meet in another.

**Fix.** A stopping node waits up to 3 s for ranks that it has told to fetch it.

**Cost.** That wait, at most once for a team.

**What is left.** A rank that is paused for longer at that point. Ranks would have to agree on which memory they use, across a restart, and the handover's format has no room for that.
A rank that hangs cannot be told from one that computes, so that is a [limit](../docs/jobs.md) and no bug.

**Tests.** `test_a_team_outlives_a_restart_while_only_some_ranks_have_their_shared_memory`, whose case `long` is expected to fail.
