# COR1: one node's lost drive got every write in the pool `NoSpace`

**Found by** an independent tester (a model), in the fix of [STO1](bug-STO1-shards-fill-the-first-drive.md). No release had it.

**How it showed.** A node restarted without its large second drive. Its bound on the directory fell from 72 to 12 MiB, which the pool was already over.

**Cause.** The replica's room was reckoned from the drives that had opened.

**Fix.** A node records the most flash that it has had beside its first drive, and reckons from that. Going by the first drive alone would either take a large part of an only drive from shards, or
waste a small first one.

**Test.** `faults/test_drives.py::the_directory_keeps_its_bound_when_a_node_loses_its_large_drive`.

**Cost.** A node that is left with a small first drive takes few shards or none.
