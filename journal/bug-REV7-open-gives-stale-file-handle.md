# REV7: opening a busy file gave `ESTALE`

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** With 96 readers of a file that was being rewritten, about 2% of opens failed.

**Cause.** The mount kept the last 32 versions that had been looked up, so others' lookups pushed a reader's out before its `open`. The kernel tries again only once.

**Fix.** Each thread's last lookup is kept until it opens, or for 2 s.

**Test.** `transfer/test_mount.py::test_many_programs_can_open_a_file_that_is_being_written`.

**Cost.** None measured. A thread that is suspended for 2 s inside `open`, twice in one call, can still get `ESTALE`.
