# CL48: paths and small results in spilled memory get EFAULT (partly fixed)

**How it showed.** A C program kept a path and a `struct stat` in each of 400 records of 1 MiB. Under `saltpan exec`, without kernel faults, 396 of 400 calls of `access`, `fopen`, `stat` or `recvmmsg` failed.

**Found by** an independent tester of the clients and connectors.

**Cause.** The preloaded library copied only the buffers of `read`, `write`, `send`, `recv` and their relatives.

**Fix.** The calls that open, test, make, remove, rename, link or change a file by name get a copy of a path that lies in a span (`preload/paths.rs`). It is on the stack, so no lock is taken. `sendmmsg` and `recvmmsg` go
message by message if a buffer lies in a span (`preload/syscalls.rs`).

The `stat` family, `statx`, `statfs`, `readlink` and `getcwd` take their result on the stack too, and copy it if they succeed (`preload/results.rs`). Some versions of glibc lack `stat`, `statx`, `mknod` or `renameat2`, and others hide
`__xstat` and its relatives from `dlsym`. A wrapper that finds nothing behind it makes the system call itself.

**What is left.** `getdents64`, `poll`, `epoll_wait`, `ioctl`, `execve`, the calls that set a file's times, socket addresses, and others still fail with EFAULT, which is an error and never a wrong value.
Each has its own shape of argument and needs its own wrapper, which has not been written. For `ioctl` the shape depends on the driver.

**Tests.** `tests/views/test_paths.py`. Only glibc 2.36 was there to test with, so the lack of those functions is simulated. What is left is the case `poll` of `test_calls_take_memory_that_has_spilled`.

**Cost.** Each process looks up 75 more names as it starts. A path or a result in a span takes 4 KiB of stack. If `recvmmsg` goes message by message and meets an error after the first, it returns those that it has, and the error is not kept for the next call.
