# REC9: a rebuild brought back a commit that had been refused

**How it showed.** A leader logged a commit as it was cut off. The others refused it, and were destroyed. After a rebuild on that leader, the commit was in the pool.

**Cause.** The rebuild kept the end of the log, which it cannot tell from confirmed commits.

**Fix.** Those commits are [in doubt](rebuild-reports-and-waits.md) until their owner or an operator keeps or undoes them.

**Tests.** `a_commit_that_was_refused_stays_refused_through_a_rebuild`, and `tests/faults/test_rebuild.py` on real processes.
