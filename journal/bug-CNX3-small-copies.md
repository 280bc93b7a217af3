# CNX3: many small pending messages got their rank killed

**Found by** an independent tester (a model).

**How it showed.** A receive for each 1 MiB row of a 200 MiB view, on a node of 256 MiB.

**Cause.** Copies under 2 MiB never went to a file, and those under 512 KiB were not counted.

**Fix.** All are counted. Beyond the process's share, small ones share files of 8 MiB.

**Tests.** `tests/mpi/test_many_pending.py`.

**Cost.** A shared file lasts as long as any copy in it.
