# ADT4: a child in its own process group outlived the restart

**Found by** an independent tester (a model).

**How it showed.** A tool under GNU `timeout` or `setsid` was not killed when its node crashed, and wrote after the rollback: lines `0 1 2 3 4 2`, with status 0.

**Cause.** The launcher and its watchdog killed only the ranks' process group.

**Fix.** A rank's processes carry a number that they cannot shed by accident, and the launcher or its watchdog kills all that have it. See [ending an attempt](ending-an-attempt.md).

**Cost.** One pass over `/proc` for each node at the end of an attempt. A daemon that a rank has started is killed too, unless the job finishes.

**Tests.** `jobs/test_earlier_attempts.py`, the first three.
