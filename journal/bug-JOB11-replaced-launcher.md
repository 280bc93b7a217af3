# JOB11: a job stopped when a launcher died and another took its place

**Found by** a developer (a model), from a failing test.

**How it showed.** The day's benchmark failed in 5 of 16 runs at `bfc7fe74`. After a rack's reboot a job stopped, saying that it had been restarted without a rank.

**Cause.** A launcher that dies breaks its team. If a new one came within 10 s, its node was never counted as lost, so the other ranks' exits were taken for their own failure. The new launcher also started its node's ranks of the same attempt again, even in a job that has no steps.

**Fix.** A launcher whose first plan already has ranks on its node starts none, and reports them dead. The job then restarts as after any other loss. A first try restarted on the words of the error; it missed ranks that died before their launcher, and is gone.

**Test.** `jobs/test_replaced_launcher.py`.
