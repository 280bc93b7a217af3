# TRY16: a key of one dimension served for another

**Found by** an independent tester (a model).

**How it showed.** `key=1` along `time` made `key=1` along `member` pass for stored, if a variable lay along both.

**Cause.** A variable's note had the scopes of all its dimensions. This came with [the new rule](receipts-follow-their-rows.md).

**Fix.** Each scope is noted with its axis.

**Tests.** `tests/transactions/test_key_histories.py`.
