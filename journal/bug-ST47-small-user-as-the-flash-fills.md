# ST47: a small user was turned down at once as the flash filled

**Found by** an independent checker, with the record checker's seed 10500.

**How it showed.** A hog had just filled the flash, and another user's large write was open on a node. For 0.7 s, a third user's writes of 64 KiB there raised `NoSpace` without waiting. Nothing was lost.

**Cause.** A write that a holder finds over its share failed at once if another user waited for the outbox. On full flash, any uncommitted byte is over the share.
A short program with a hog, a large writer and a small one did not repeat it. Two more things are needed: the writers' reserve must be used up, and the small user must have a shard on that holder that is not yet known to be committed.
Without the second, the holder says `Full`, for which every write waits.

**Fix.** Each user's first 512 KiB of extents may wait for flash whoever wants the outbox (`shards/small_waits.rs`). Exempting each small extent by its size would have let one user hold the outbox with many of them.

**Tests.** `engine::a_small_write_waits_for_flash_although_another_user_waits_for_the_outbox` fails without the fix, with the error of the record. `tests/limits/test_small_users.py` is the run that found it.
