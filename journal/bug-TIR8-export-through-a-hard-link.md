# TIR8: an export replaced another hard link of a file in place

**Found** by an independent tester (a model). That changed the inode's ctime, so the dataset raised `SourceChanged`.

**Cause.** The guard compared only paths.

**Fix.** That of [K106](bug-K106-export-through-another-mount.md).

**Cost.** As there.

**Test.** `archives/test_letting_go.py::test_an_export_knows_a_file_by_another_hard_link`.
