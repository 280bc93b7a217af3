# DS131: a variable from a backup brings old attributes to a dataset that was given away (open)

**Found by** the developer who fixed [SEC44](bug-SEC44-strangers-attributes-in-a-restore.md), whose fix caused it.

**How it shows.** An operator backs up their dataset and gives it to a user, who changes its global attributes. One variable is then restored from that backup, and the user reads the old attributes.
No value is wrong, and the other variables still carry the newer attributes.

**Cause.** The restored array is the operator's, so the user's arrays count as a stranger's, which must have no say. A snapshot shows by their ids that they are the same arrays. A backup has no ids.

**Why it is open.** To go by names would bring SEC44 back, which is worse: a stranger can take the names of a deleted dataset. Nothing else in a backup tells the two apart.
New backups could record the pool and the ids, which changes their format. That was not built.

**Test.** `test_a_dataset_that_was_given_away_since_its_backup_keeps_its_attributes`, in `tests/regressions/test_restored_attributes.py`, is expected to fail.
