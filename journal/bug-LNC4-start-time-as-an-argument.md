# LNC4: a start time was taken for a loop's item

**Found by** an independent tester (a model), in the first version of the [check of inputs](inputs-of-a-job.md).

**How it showed.** A correct job was refused if its function got a start time through `partial`, a table or a `while`.

**Cause.** Every call that was not plainly direct counted as one of `map`.

**Fix.** Only a call that runs through an iterator does. In a `while`, only names and integers count.

**Tests.** `jobs/test_variables.py`: "start time by while", "by table", "by partial".
