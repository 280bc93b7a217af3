# TIR6: files on a file system that was away inside an archive were called lost

**Found** by an independent tester (a model). Reads raised `RangeLost`, and an append with `--overlap last` then replaced a static variable by an unrelated file's.

**Cause.** A table recorded only the inode of the archive's top. The append took any bad file as leave to skip the comparison.

**Fix.** A table records the last mount point above the file, as its inode with its depth added, in the same field. So old tables keep their meaning, and a node of 0.4 answers `Unavailable` for a new one. A static variable is replaced only if the files include its own, or replace steps whose file is bad too.

**Cost.** A few calls for each folder at an import.

**Test.** `archives/test_letting_go.py::test_tir6_*`.
