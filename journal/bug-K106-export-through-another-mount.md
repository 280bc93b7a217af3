# K106: an export replaced a file in place through another mount

**Found** by an independent tester (a model). Through bindfs, or a bind mount with no `/proc`, `export --overwrite` ended with 0 and destroyed the only copy of a variable.

**Cause.** The guard compared only paths, and what the mount table said of them.

**Fix.** It also sends the inode, size and times of every file that would go, and the node compares those with each table's fingerprints (`proto/old_files.rs`). The pool's own stores are known by their folder's name. See [last-copies](last-copies.md).

**Cost.** Every `export --overwrite` of an existing file now reads the tables of all arrays in place, once for each 16,384 files that it replaces.

**Test.** `archives/test_letting_go.py::test_k106_*`, and the unit test of `old_files.rs` for mounts with other inodes or whole seconds.
