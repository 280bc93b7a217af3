# ST47: a small user was turned down at once as the flash filled (open)

**Found by** an independent checker, with the record checker's seed 10500.

**How it shows.** A hog had just filled the flash, and another user's large write was open on a node. For 0.7 s, a third user's writes of 64 KiB there raised `NoSpace` without waiting. Nothing was lost.

**Cause.** Inferred from the code: a write that a holder finds over its share fails at once if another user waits for the outbox, and on full flash any uncommitted bytes are over the share.

**Why it is open.** It was seen once. A short program with a hog, a large writer and a small one did not repeat it, so no fix could be tested.

**Test.** `tests/limits/test_small_users.py` is that run, judged for that promise, and is expected to fail. A second run did not show it.
In that one a program died of SIGBUS, in a pool with full flash and paused nodes. Its record was not kept. [Deaths of that shape](tracing-deaths.md) were K20 or the documented release.
