# FIL3: a killed mount left libnetcdf with zeros or stale values (fixed in part)

**Found by** an independent tester (a model).

**How it showed.** The kernel cut a large read short, which libnetcdf pads, or failed one, after which it answers from a stale buffer. `SIGTERM` did the same.

**Cause.** Nobody was left to send the reader `SIGBUS`. See [whole reads](whole-reads.md).

**Fix.** A second process keeps the FUSE device open, so the kernel answers nothing itself. When the first ends, it has the kernel resend the requests that were taken, signals each reader of a `.nc` file, and fails every request with `ENOTCONN`. A program that merely has a file open is spared.

Two cases stay. If both processes are killed, only the kernel is left, and it has no setting that signals a reader. Before Linux 6.9 there is no `FUSE_NOTIFY_RESEND`, so the second process ends at once; otherwise the taken requests would hang beyond `SIGKILL`. Only a newer kernel was tried.

**Tests.** `tests/transfer/test_killed_mount.py`, whose case with both processes is expected to fail; `test_mount_failures.py`, whose reader now reads on after the mount is killed.

**Later.** [One rule for the mount](one-rule-for-the-mount.md) ended those two cases for a mount with a command.

**Cost.** One idle process for each mount. A program that reads a `.nc` file of a killed mount dies, where it got an error.
