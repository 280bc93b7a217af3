# DS132: a restored variable reverted the attributes of a dataset with other owners (partly open)

**Found by** an independent tester of restores and attributes. The fix of [SEC44](bug-SEC44-strangers-attributes-in-a-restore.md) had caused it.

**How it showed.** An operator restored one deleted variable from a snapshot, and the dataset had its old global attributes again. The next write could erase the newer ones for good.
That took a dataset that had been given away since, or shared since and left with only the colleague's variables, or a guest's variable in a dataset that anyone may write.

**Cause.** Trust was reckoned from the owner and mode that a deleted array had in the snapshot, so those who had come by right since then were strangers. A guest is trusted by the host, but does not trust the host.

**Fix.** A deleted array counts with the last owner that it had, and with its last permissions if they let others write.
If its owner trusts no live array there, it takes the attributes of the user to whom it was given, or of its host, provided that its owner may read them. It never changes theirs.
A host trusts the guest, has an array there that stays, and is the only user with a first variable of that dataset in the snapshot or backup.

**Tests.** `tests/restores/test_restored_attributes.py`, from `a_variable_of_a_dataset_that_was_given_away_brings_no_old_attributes` to `a_dataset_that_was_shared_since_keeps_its_attributes`.

**Cost.** One more request for each restored group that has several owners. Backups have no ids: see [DS131](bug-DS131-given-away-since-the-backup.md).

## What is left

A stranger's array can be open to all and claim to be the first variable. If it was saved with a dataset whose true first variable had gone, it cannot be told from a host's.
Once the owner's variables are all deleted, an operator's restore of a part of them takes its attributes. That is a narrow case of SEC44, and the price of keeping a host's attributes, which were lost with no stranger about.
To go by the arrays' ages was tried, but ids are drawn at random and nothing records when an array was made.
One case of `a_stranger_who_claims_to_have_begun_a_dataset_is_no_host` is expected to fail.
