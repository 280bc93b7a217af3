# DS109: any user could stop a backup with a few scattered bytes

**Found by** an independent tester of the Python package. It is a way round the fix of [DS95](bug-DS95-fill-values-fill-a-backup.md).

**How it showed.** A stranger stored 64 bytes, one in every 4 MiB of an array. They took 256 MiB of the backup's disk, and the backup of all failed and saved nothing. Thousands of empty arrays did the same to a small disk.

**Cause.** Only arrays with a fill value other than zero were saved last, and left out if they did not fit. But a slab with any byte is written whole, and every file has a header.

**Fix.** All other users' arrays are saved after the caller's, in the order of the room that they can take for a written byte. One that does not fit is left out and named.

**Test.** `tests/security/test_strangers.py`: `a_strangers_few_bytes_leave_a_backup_room_for_the_rest`.

**Cost.** A backup of several users onto a disk that is simply too small now leaves a folder with what fitted, and exits with 1. Scattered bytes that fit still take their room, up to the owner's allowance.
