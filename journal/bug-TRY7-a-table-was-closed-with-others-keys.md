# TRY7: a table with a colleague's keys was closed

**Found by** an independent tester (a model).

**How it showed.** A user cloned a colleague's array privately, used a key, and shared the clone. The colleague's keyed appends then raised `PermissionDenied`.

**Cause.** A table followed its array's mode, although it held others' inherited receipts. This came with [the new rule](receipts-follow-their-rows.md).

**Fix.** Such a table stays readable.

**Tests.** `tests/transactions/test_key_histories.py`.
