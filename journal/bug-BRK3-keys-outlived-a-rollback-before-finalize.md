# BRK3: before finalize, a dataset's keys outlived its rollback

**Found by** an independent tester (a model).

**How it showed.** Between the roll to 0.5 and `upgrade finalize`, a loader skipped the steps that a rollback had taken away.

**Cause.** A restore handed on the scopes of a dataset's keys, although the directory could not yet judge their receipts. This came with [the new rule](receipts-follow-their-rows.md).

**Fix.** Until then only an append that rewrites hands them on, as under 0.4.

**Tests.** `tests/operations/test_format_10.py`.
