# CNX14: a missing `TMPDIR` got a rank killed

**Found by** an independent tester (a model).

**How it showed.** A message beyond memory, with `TMPDIR` missing or in `/dev/shm`.

**Cause.** A file in memory was accepted, and with no file the copy took memory in silence.

**Fix.** Such a folder is passed over for `/var/tmp`. With neither, the copy takes memory after a warning. Stopping there would stop jobs on large nodes with no disk, which work.

**Tests.** `tests/mpi/test_copies_without_a_disk.py`.

**Cost.** Large copies go to `/var/tmp` even if `TMPDIR` was put in memory on purpose.
