# BAK5: what an upgrade set aside stopped restores

**Found by** an independent tester (a model).

**How it showed.** Every restore that had one converted array failed with "its attributes are over 1 MiB".

**Cause.** The conversion quotes set-aside attributes in the array's storage, which can double them. A new array's storage had the limit of its attributes.

**Fix.** A new array's storage may be 2 MiB and 4 KiB, which is as much as a conversion can make. Changing the conversion would not have helped the pools that `bfc7fe74` upgraded, nor their backups. Nodes turned such arrays down before the log, so no entry replays differently.

**Tests.** `tests/operations/test_upgrade_limits.py`, on a pool that `1b35f8d7` wrote.

**Cost.** None measured. The text is charged to its owner as before.
