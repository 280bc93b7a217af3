# LNC10: a file that another rank made repeatably was refused

**Found by** an independent tester (a model), in the first version of the [check of inputs](inputs-of-a-job.md).

**How it showed.** Rank 0 wrote a large or time-stamped file inside `repeatable()`, other ranks read it, and the restart was refused.

**Cause.** Only the process that had made a file knew that.

**Fix.** Such a file is one of the job's own changes, which the record keeps for all ranks.

**Tests.** `test_a_file_that_one_rank_makes_repeatably_may_differ`.
