# DS95: any user could stop a backup with unwritten fill values

**Found by** an independent tester, as a suspicion that a developer then reproduced.

**How it showed.** A stranger's unwritten arrays with a fill value of 1 filled the backup's disk. The backup of all failed, and saved nothing.

**Cause.** [SEC12](bug-SEC12-backup-of-all.md) allows each owner 16 GiB of unwritten bytes. They cost no quota, but only zeros are holes in a `.npy` file.

**Fix.** Other users' arrays with such bytes are saved last, in the order of their unwritten share, while room is kept for the manifest. One that does not fit is left out and named.

**Test.** `tests/security/test_strangers.py`: `a_strangers_fill_values_leave_a_backup_room_for_the_rest`.

**Cost.** The manifest's size is written once more. Fill values that fit still take their room, up to the owner's allowance, since NumPy must be able to read the files.
