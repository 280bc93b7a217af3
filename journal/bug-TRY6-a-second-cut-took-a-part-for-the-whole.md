# TRY6: a key that was cut in part was doubled after a second cut

**Found by** an independent tester (a model).

**How it showed.** Its key raised `ValueError` after the first truncation, and was accepted after the second.

**Cause.** The directory dropped an append that was cut in part from its list, and the next cut counted all after the last listed one as gone. This came with [the new rule](receipts-follow-their-rows.md).

**Fix.** What is left of it stays in the list.

**Tests.** `tests/transactions/test_key_histories.py`.
