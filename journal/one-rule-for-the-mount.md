# One rule for the mount: a file opens whole, and a failed read is never survived

## Problem

Two wrong answers were left, both found by an independent tester (a model). `numpy.fromfile` returns uninitialised memory after a failed read of a `.npy` file (USE4). libnetcdf pads a short read and answers from a
stale buffer, if the mount dies with no standby to signal it (FIL3). Both also show on a local file whose reads fail, so an error from the mount cannot end them.

## Options

| Option | USE4 | FIL3 | Cost |
|---|---|---|---|
| Refuse to open a `.npy` file with lost bytes | Only for losses before the open | | What is left of a damaged array must be read from Python |
| `saltpan mount DIR -- COMMAND`, whose status tells | After the wrong value is printed, and not in the background | Yes | |
| Direct I/O and `SIGBUS` for `.npy` files, as for `.nc` | Yes | | No shared mappings before Linux 6.6, and rereads at [0.34 to 0.60 GB/s against 1.35 to 1.91](whole-reads.md) |
| `SIGBUS` for any failed request of the page cache | Yes | | Read-ahead has no waiter: it would kill for bytes that nobody needs, by a pid that may have been reused |
| `SIGBUS` only for a request that is awaited | Yes | | `numpy.load` and `cp` die where they reported an error |
| A supervisor apart from the server | | Yes | A third process, whose own death needs handling |

We took the first, the second and the fifth. The two kinds of file now differ only in their use of the page cache.

- **Awaited** means direct, or of one page. When read-ahead fails, the kernel asks again for the one page that a thread needs. A kernel that used larger folios for FUSE would fail `fromfile_gives_nothing_after_a_fault_under_its_open_file`.
- **The command's parent is the server.** If it dies, the command line has failed by that alone, and the kernel kills the command (`PR_SET_PDEATHSIG`). The next mount on that folder clears the dead one away.
- **A background mount opens `.nc` files only while it has a standby.** It asks the kernel once whether requests can be resent, and watches the standby's process.

## The remainder

A background mount dies with no standby left: both processes are killed, or before Linux 6.9 the only one. A reader with a file open then gets the kernel's error. `numpy.load`, which reports it, and `numpy.fromfile`, which hides it,
make the same `open` and `read` calls, and no process of ours is alive to answer either. Refusing `.npy` files too on such kernels would refuse `numpy.load`, which is right there. Under a command the same death fails the command line.

## Tests

`tests/transfer/test_mount_command.py`, `test_killed_mount.py` and `test_mount_failures.py`. The guest's Linux 6.1 has no standby, and `tests/guest` mounts there as an ordinary user.
