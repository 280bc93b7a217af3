# GRD6: a stranger ended an MPI job at its restart

**Found by** an independent tester (a model).

**How it showed.** Another user worked out the name of the next attempt's socket from the public plan, and bound it. The restart failed with "Address already in use".

**Cause.** The name was a hash of public values.

**Fix.** Each rank's socket has a random ending. Its task finds it in `/proc/net/unix`, and takes only one of its own user's. A random name for the whole world would have needed a new message, and would show in `ps` on one machine before another had bound it. The socket that keeps two launchers off one node had the same hole; a stranger's now counts for nothing.

**Cost.** One read of `/proc/net/unix` for each task.

**Tests.** `mpi/test_worlds.py`, `test_a_socket_that_is_taken_first_does_not_stop_a_world`.
