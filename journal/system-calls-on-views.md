# How can a view be handed to anything?

An unprivileged userfaultfd catches only the program's own faults. So in 0.1 `tofile`, HDF5, netCDF and MPI failed with `EFAULT`
on any view that was not pinned, and a view larger than memory could not be pinned. Allocations that NumPy did not make could
not spill either, and got the program killed. There are now two remedies, and `saltpan doctor` says which is in force.

## Kernel faults, and a wrong guess

The client asks `/dev/userfaultfd`, then the full system call, before it settles for user faults. We took that to be the complete
answer. **It corrupts data.** A copy by the kernel is safe, but direct I/O, RDMA and `process_vm_readv` take hold of all the pages
first and use them afterwards. Meanwhile the pager has saved those pages and given them to other blocks. One `O_DIRECT` read of 256 MiB
into a view, on a node of 256 MiB, returned success and left 66, 88 and 65 of its 256 blocks wrong in three runs (Linux 7.3). Without
kernel faults the same call fails loudly.

A fault's message does not say which kind it is. But the kernel waits interruptibly for a copy, and only killably for a page that it
means to hold, and `/proc` shows the difference as state `D`. `client/trap/kernel_faults.rs` reads that for each fault on a page boundary. Only then
does it look at `wchan` and `syscall`, which can block. A call that would hold pages ends the program with a message that names
the remedy. Where `/proc` cannot show this, kernel faults are not asked for.

## The preloaded library

`saltpan exec` preloads `crates/saltpan-preload`. The client tells it the addresses of views; in any other process it does nothing.

| To make `write` work | Why not, or why |
|---|---|
| Pin the buffer around the call | A buffer larger than memory must be cut up anyway. Pinning takes locks, which a signal handler may not. |
| Touch the pages, call, and retry on `EFAULT` | Another thread can push them out again, and a read from a socket cannot be repeated. |
| **Copy through a buffer of 1 MiB** | Costs a copy. Right for any size, for direct I/O, and in signal handlers. |

**MPI.** A message cannot be cut up without its receiver knowing, so MPI gets a copy of the whole. A large one is in a nameless file,
which the kernel can write out. Pinning would be quicker, but fails for a message larger than memory. The library is built without
any MPI's header and passes arguments on as machine words, so that one build serves MPICH and Open MPI. The tests use MPICH 5.0; their program also passed once under Open MPI 5.0, on one machine.
Datatypes with gaps are passed on untouched: copying the gaps back would undo a second receive that is interleaved with the first.

**`malloc`.** Allocations of 2 MiB or more get the heap until they hold an eighth of the node's memory, and further ones spill. The client's own
buffers must never spill, or it would wait for itself, so its front ends have an allocator that says so. A small `malloc` and `free`
took 11 to 13 ns of processor time without the library and 15 to 17 with it (AMD EPYC, three runs of 10^8 pairs).

## With neither

The kernel's `EFAULT` names no cause. Python adds a note to such an error when it leaves a transaction, and the C library prints the
same advice if the program exits with an error while it has a large view. The wrappers of `np.save` and `np.fromfile` stay, because a
notebook that was not started by `saltpan exec` still needs them.

## Left

- One-sided and persistent MPI calls, nonblocking collectives, and `io_uring` are not covered. They work if they copy in
  user space, and otherwise fail loudly.
- A statically linked program has no preloaded library.
- A library's constructor cannot spill. The first spill starts threads, which need the loader's lock, and a test showed that this hung.
