# K120: keys did not survive a restore, a backup or a clone

**Found by** an independent tester (a model).

**How it showed.** A loader that ran again after a restore stored its rows twice: `[0, 1, 2, 0, 1, 2]`.

**Cause.** Tables were named by the array's id. A restored array has a new one, and snapshots and backups left the tables out.

**Fix.** [One rule](receipts-follow-their-rows.md) replaces the cases. A new array inherits all users' receipts that vouched for its source at that version. A backup has them in a `.keys` file. The leader keeps a table while a snapshot has its subject. `doubts undo` still makes an array with no keys (KEY2).

**Tests.** `tests/transactions/test_key_histories.py`.
