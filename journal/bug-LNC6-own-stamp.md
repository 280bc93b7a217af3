# LNC6: a job's own stamp was refused

**Found by** an independent tester (a model), in the first version of the [check of inputs](inputs-of-a-job.md).

**How it showed.** A job that set an attribute to the time, and read it, could not die in its first step.

**Cause.** Only the new value was sought among the job's own changes.

**Fix.** The old one is too.

**Tests.** `jobs/test_variables.py`: "stamp".
