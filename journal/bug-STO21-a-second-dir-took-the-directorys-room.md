# STO21: a second `dir` on the first one's file system took the directory's room

**Found by** an independent tester (a model), of STO1's fix.

**How it showed.** Shards in the second folder took the free space that was set aside for the directory's log. In the test, 35 MiB of 160 were left.

**Cause.** The room was reserved in the first folder, and not on its file system.

**Fix.** Folders on one device share one reservation (`Drives::for_store`).

**Test.** `faults/test_drives.py::a_second_dir_on_the_first_drive_leaves_the_directory_its_room`.

**Cost.** None.
