# JOB51: a launcher without a node waited for ever, or reported success

**Found by** a developer (a model), from a tester's lead.

**How it showed.** Tasks whose `SALTPAN_NODE` named no stand-in waited without end. When the pool was then killed they exited with 0, although no rank had run.

**Cause.** A launcher may leave once all its nodes have been drained of the job, which is also true of none.

**Fix.** It may leave only if it had a node. One whose node does not exist, or whose pool has no node that runs programs, fails at once.

**Cost.** None.

**Tests.** `test_a_launcher_on_a_node_that_does_not_exist_fails_at_once`, `test_a_spare_launcher_that_loses_the_pool_does_not_report_success`.
