# OPS1: a pause or a restart ended a drain under an open view

**Found by** an independent tester (a model).

**How it showed.** `drain` said that the node could be switched off, and its program then died of SIGBUS.

**Cause.** A node without a lease needed no word of its own. One that had rejoined told of no programs until it was `draining` again, and never of those that had yet to reconnect.

**Fix.** See [what is safe](what-is-safe.md). Every heartbeat tells of programs, unclaimed ranges included. The drain of a silent node waits for as long as they may return. The command also waits for readers on a node that is already drained.

**Tests.** `tests/operations/test_what_is_safe.py`, with a pause, a restart and a crash; `the_silence_of_a_node_ends_no_drain_that_its_word_would_not` and its sibling for a new leader.

**Cost.** Retiring a node that died with programs takes up to five minutes, or `--force`.
