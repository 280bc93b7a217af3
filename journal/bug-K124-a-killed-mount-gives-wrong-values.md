# K124: once both processes of a background mount were killed, its readers got wrong values

**Found** by an independent tester (a model). With libnetcdf 65 of 94 reads were wrong.

**Cause.** The readers hide the kernel's error, and no process of the mount is left to signal them.

**Fix.** None. The kernel fails the reads as soon as the last holder of the FUSE device dies, so a signal from anyone else comes too late. The node could hold the device, but on real machines it runs as another user, and may not signal the readers. A third process only moves the limit to three kills. To drop background mounts would end the bug, and also the documented way to give R or MATLAB a lasting mount. See [one-rule-for-the-mount](one-rule-for-the-mount.md).

**Cost.** None.

**Test.** `transfer/test_killed_mount.py::test_a_reader_gets_no_wrong_value_once_both_processes_are_killed` is expected to fail.
