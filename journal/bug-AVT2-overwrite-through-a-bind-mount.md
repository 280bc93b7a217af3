# AVT2: `export --overwrite` replaced a file in place that it saw through a bind mount

**Found by** an independent tester (a model).

**Cause.** The guard of [ARK12](bug-ARK12-export-replaced-anothers-source.md) compared the program's path with the node's.

| Option | Against |
|---|---|
| Compare the files' inodes and times with the tables' | Every overwrite anywhere would read every table, and [AVT5](bug-AVT5-a-lost-index-stops-overwrites.md) would stop them all. A Zarr store has millions of files. |
| **Each side translates by its own `/proc/self/mountinfo`** | It needs `/proc`, and both mounts must be of one device. |

**Fix.** The program also names each path by its device, source and place in the file system, and the node turns those into its own paths. The NFS case is tested only on a made-up table.

**Tests.** `archives/test_last_copies.py::avt2_an_export_guards_a_file_that_it_sees_through_a_bind_mount`, and `proto::mounts`.
