# LNC1: a snapshot from another rank was no input

**Found by** an independent tester (a model), in the first version of the [check of inputs](inputs-of-a-job.md).

**How it showed.** A rank that was given a snapshot mixed old and new values after a restart.

**Cause.** It had recorded no version to compare with.

**Fix.** A copy of a watched pin notes its version.

**Tests.** `test_a_snapshot_that_another_rank_took_is_an_input`.
