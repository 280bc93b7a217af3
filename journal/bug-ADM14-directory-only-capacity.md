# ADM14: directory-only nodes counted as capacity

**Found by** an independent tester (a model).

**How it showed.** `SaltpanFlashNearlyFull` stayed silent in a full pool.

**Cause.** The metrics gave the store's size, also where it takes no shards.

**Fix.** Such a node reports a capacity of 0, as it does in `status`.

**Tests.** `tests/operations/test_flash_alert.py`.

**Cost.** None.
