# SEC44: in a restore, a stranger's array replaced a dataset's attributes

**Found by** an independent tester of the operator's tools. The fixes of [DS99](bug-DS99-restored-variable-reverts-attributes.md) and [DS104](bug-DS104-restore-takes-a-strays-attributes.md) had caused it.

**How it showed.** A stranger made one array under a dataset's name. When an operator restored one of the owner's variables, or the owner their deleted dataset, the restored arrays got the stranger's global attributes.
When an operator restored the stranger's snapshot or backup, the owner's live arrays got them.

**Cause.** Only the caller's strangers were left out, and so none if the caller had no live array there. An operator could edit any array.

**Fix.** Trust is reckoned from the restored arrays and the live ones together. An operator's restore settles each group once for each set of owners who trust each other, with the live arrays that those trust.
It edits an array that stays only if its owner trusts the restored ones, and for a user's folder only that user's arrays. Private attributes do not go to a user who merely trusts their owner.
An operator's array that has been given away since the snapshot counts as its new owner's.

**Tests.** `tests/restores/test_restored_attributes.py`, up to `a_dataset_that_an_operator_gave_away_keeps_its_attributes`.

**Cost.** Where one owner trusts another who does not trust them, an operator's restore of the whole dataset may keep the present attributes, with the warning, as the owner's own would.
It also took some users for strangers who are none: [DS132](bug-DS132-restored-variable-of-another-owner.md). For backups, which have no ids, a part of that is open: [DS131](bug-DS131-given-away-since-the-backup.md).
