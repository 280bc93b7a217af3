# LNC3: an input file came or went unnoticed

**Found by** an independent tester (a model), in the first version of the [check of inputs](inputs-of-a-job.md).

**How it showed.** A job that read a file if it existed mixed values.

**Cause.** Only files that both attempts had opened read-only were compared.

**Fix.** Ranks commit the names too. If their number differs, a missing file, or one newer than the loop, is refused. An `r+` open counts as a read.

**What is left.** Names are kept for 64 files and 64 loops.

**Tests.** `jobs/test_inputs.py`: "file that comes", "file that goes", "mapped file"; `jobs/test_variables.py`: "own marker".
