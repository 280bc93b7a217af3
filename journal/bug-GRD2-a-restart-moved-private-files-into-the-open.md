# GRD2: a restart moved private files into the open

**Found by** an independent tester (a model).

**How it showed.** A step wrote a file of mode 644 in its own folder of mode 700, on another file system. The rollback left the file beside that folder, where a stranger read it.

**Cause.** What cannot be moved to the working folder stays on its own file system, and was given no folder there.

**Fix.** It goes into a new folder of mode 700. The names of all such folders now have a random part, so nobody can make one first.

**Cost.** None.

**Tests.** `jobs/test_undone_rights.py`, `test_what_is_set_aside_on_another_file_system_stays_private`.
