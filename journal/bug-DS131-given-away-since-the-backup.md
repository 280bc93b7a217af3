# DS131: a variable from a backup brings old attributes to a dataset that was given away (partly open)

**Found by** the developer who fixed [SEC44](bug-SEC44-strangers-attributes-in-a-restore.md), whose fix caused it.

**How it showed.** An operator backs up their dataset and gives it to a user, who changes its global attributes. One variable is then restored from that backup, and the user reads the old attributes.
No value is wrong. But once the variable is the user's too, their next write with `mode="a"` erases the newer attributes from the other variables.

**Cause.** The restored array is the operator's, so the user's arrays count as a stranger's, which must have no say. A snapshot shows by their ids that they are the same arrays. A backup has no ids.

**Fix.** A user cannot put an array into root's group. So one that is in it, under a name that the backup has as an operator's, counts as given away. A deleted variable goes with the others, if they all went to one user.
A stranger whom an operator has given some other array could move that to such a name, once the name is free.

**What is open.** The cases of [DS132](bug-DS132-restored-variable-of-another-owner.md) that only a snapshot's ids tell from a stranger's doing:

- the dataset is no longer in root's group, or never was, or it went from one user to another;
- it was shared after the backup, and its owner's variables have all been deleted.

To go by names alone would bring SEC44 back, which is worse: a stranger can take the names of a deleted dataset. New backups could record the pool and the ids, which changes their format. That was not built.

**Tests.** In `tests/restores/test_restored_attributes.py`: `a_dataset_that_was_given_away_since_its_backup_keeps_its_attributes` and `a_stranger_who_takes_an_operators_names_was_not_given_them`. The cases that are marked DS131 are expected to fail.
