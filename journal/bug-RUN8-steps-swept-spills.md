# RUN8: every step read back an array that had spilled

**Found by** an independent tester (a model), in the first version of the [check of a restart](checking-a-restart.md).

**How it showed.** Eight steps beside 400 MiB on a node of 256 MiB took 13 s, for 0.4 s.

**Cause.** The check hashed up to 1 GiB, whether or not that was in memory.

**Fix.** It hashes at most a quarter of the process's memory limit.

**Cost.** A larger writable array counts as changed.

**Tests.** `jobs/test_spilled_variables.py`.
