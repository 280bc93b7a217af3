# TRY5: a restart refused `MPI.IN_PLACE` and log listeners

**Found by** an independent tester (a model).

**How it showed.** Correct jobs that 0.4 had restarted were refused for `IN_PLACE`, a `QueueListener`, a `ScalarMappable` and an `asyncio.Semaphore`.

**Cause.** The list of classes that replaced the exempt modules (SCI5, SCI7) lacked them.

**Fix.** It names them and their siblings. A mappable's last colour bar is left out of its digest.

**Cost.** None.

**Tests.** `jobs/test_handles.py`, the cases from `in place` to `semaphore`.
