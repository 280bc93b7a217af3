# ADM12: after an upgrade, a restore went into a stranger's group

**Found by** an independent tester (a model).

**How it showed.** Under 0.2, Alice deleted `ocean/temp` after a snapshot, and Bob made `ocean/x`. After the upgrade, an operator's restore put her array into his group.

**Cause.** The conversion derives a group's id from its name, and a restore trusted a live group that had the saved one's id.

**Fix.** A group of a converted snapshot counts as having no id, like one in an old backup, so its owner decides. Such a group has its snapshot's own version. Other ids in the conversion would not have helped the pools that `bfc7fe74` upgraded.
A folder that an operator has given to one of its users still takes that user's arrays.

**Tests.** `tests/operations/test_upgraded_rights.py`.

**Cost.** A snapshot from before the upgrade is not restored into a group that has another owner now, even by `chown`. The error says to use `--to`.
