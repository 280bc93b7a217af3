# TRY8: a colleague's append dropped the owner's keys

**Found by** an independent tester (a model).

**How it showed.** A dataset that had been private was shared, and a colleague's append rewrote a variable. The owner's loader then stored every step again.

**Cause.** The colleague could not read the owner's table, yet the new array claimed to have inherited all. This came with [the new rule](receipts-follow-their-rows.md).

**Fix.** The array notes whose receipts were left out. For those users the older receipts of its dataset go on counting, as under 0.4.

**Tests.** `tests/transactions/test_key_histories.py`.
