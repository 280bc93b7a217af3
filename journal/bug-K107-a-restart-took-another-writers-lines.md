# K107: a restart took another writer's lines out of a file

**Found by** an independent tester (a model).

**How it showed.** Job A died after appending to a shared file. Job B committed three lines and finished. Carrying A on set all three aside.

**Cause.** The undo log had only the length before the first write.

**Fix.** A step counts what it appends, before each write. A file that is longer than that refuses the restart, with the way to go on. Files that are opened otherwise than only to append stay open. See [following files](following-files.md).

**Cost.** About 15 system calls for each of a process's first 64 appends in a step.

**Tests.** `jobs/test_followed_files.py`; `jobs/test_undone_files.py`, `test_what_someone_else_wrote_is_left`.
