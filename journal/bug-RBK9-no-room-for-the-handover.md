# RBK9: a clean restart with a full first drive killed the node's programs

**Found by** an independent tester (a model).

**How it showed.** Another file filled the first drive. After a clean stop and a start, a written view gave SIGBUS.

**Cause.** The handover could go only to that drive.

**Fix.** If it cannot be written there, it goes beside the socket, under the pool's id. It need not outlast the machine, so `/run` serves. A node reads only a handover that its own user owns, since others may be able to make files there.
To set room aside would not do: the file's size has no bound, and the drive may have failed.

**Test.** `test_a_drive_that_takes_no_handover_loses_no_spill`.

**Limit.** Stand-ins keep their sockets on the same disk as their flash. If that is full, their stop is as a crash.
