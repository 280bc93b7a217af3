# RUN2: changes to mapped files, futures and caches were not seen

**Found by** an independent tester (a model), in the first version of the [check of a restart](checking-a-restart.md).

**How it showed.** Such a job gave 6 for 10 after a crash.

**Cause.** Their digests were of an identity, a constant and a name.

**Fix.** A writable mapping is hashed. A future counts by its identity, and one of the program's caches by its misses.

**Cost.** A cache of a pure function needs `team.transient`.

**Tests.** `jobs/test_variables.py`, the cases `mapped file`, `future` and `cache`.
