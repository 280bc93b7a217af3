# TRY4: a keyed update was judged by the rows of its repeat

**Found by** an independent tester (a model).

**How it showed.** An update of `[-1:]` was made a second time, after a truncation that had taken nothing of it.

**Cause.** [The new rule](receipts-follow-their-rows.md) took the rows that the repeat declares for those of the first commit.

**Fix.** A second slot beside the receipt bounds the rows that the commit overwrote, and is inherited like a receipt. An update's key takes 32 bytes. A negative index takes one more call to the directory, and counts as all rows up to the end.

**Tests.** `tests/transactions/test_key_histories.py`.
