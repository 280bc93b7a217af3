# TRY2: a key of two arrays was judged by one

**Found by** an independent tester (a model).

**How it showed.** A loader appended with a key and added to a total in the same transaction. After a truncation of the rows it added to the total again. With a key on both arrays, it skipped the rows that were cut.

**Cause.** [The new rule](receipts-follow-their-rows.md) looked only at the key's own array. The doubling came with it.

**Fix.** A receipt is judged against every array that the repeat writes, and the key raises `ValueError` if they disagree. An array that is newer than the receipt has no say. **Still open:** a restore of just one of the arrays makes such a newer array. Receipts in the table of each array would cover that, but need a name for the key's subject that outlives a restore.

**Tests.** `tests/transactions/test_key_histories.py`.
