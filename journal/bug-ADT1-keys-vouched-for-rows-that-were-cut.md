# ADT1: keys vouched for rows that were cut

**Found by** an independent tester (a model).

**How it showed.** After `truncate`, the guide's loop skipped the rows that had been cut: `[0, 1, 4]` for `[0, 1, 2, 3, 4]`.

**Cause.** A receipt had no row and no version, and a truncation kept the array's id and so its table.

**Fix.** [One rule](receipts-follow-their-rows.md) replaces the cases. The directory notes which keyed commits each truncation takes back. Their keys can be used again, and one that may have been cut in part raises `ValueError`. This waits for `saltpan upgrade finalize`.

**Tests.** `tests/transactions/test_key_histories.py`, and `receipts.rs` in the directory's tests.
