# LNC7: a temporary folder was taken for lost output

**Found by** an independent tester (a model), in the first version of the [check of inputs](inputs-of-a-job.md).

**How it showed.** A job with a `TemporaryDirectory` round each loop warned that it could not be restarted.

**Cause.** A removal counted even after the steps that wrote there.

**Fix.** Outputs that are gone when a new loop begins are forgotten.

**Tests.** `jobs/test_variables.py`: "temporary folders".
