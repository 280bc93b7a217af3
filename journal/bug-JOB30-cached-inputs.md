# JOB30: a job that cached 300 inputs was refused

**Found by** a developer (a model).

**How it showed.** Its restart read fewer inputs than its first run.

**Cause.** Inputs beyond 256 shared one digest.

**Fix.** 2,048 more are kept apart, by short digests.

**Tests.** `jobs/test_inputs.py`: "many, and then cached".

**Cost.** Up to 30 KiB of a rank's state. Beyond that number the refusal stays.
