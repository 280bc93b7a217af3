# Views beside RDMA, `closerange` and `fork`

A view is memory that changes its pages behind the program's back, and that depends on descriptors and threads. Trials of 0.1
found three ordinary things that a process does and that broke this. The tests are in `tests/views/test_views_and_the_process.py`.
Seven of its first ten cases failed on 0.1.

## Registration caches

MPI libraries keep a buffer registered with the network card until they see its addresses unmapped, and they see that by hooking
the C library. The pager made raw system calls, so a `ucm` event handler heard nothing.

| Option | Why not |
|---|---|
| Make the same calls through the C library | A block is taken out by `mremap` onto it. The hooks of UCX 1.13 and libfabric report only the source of a move, and UCX before 1.14 [drops the target address](https://github.com/openucx/ucx/issues/8820), which breaks the move. |
| Look up `ucm_vm_munmap` and call it | It serves UCX alone, and only where its symbols are global. |
| A real `madvise(MADV_DONTNEED)` after each change | It would wipe a small view whose right to write has just been taken away, which must be announced too. |
| **`madvise(start - 1, …, MADV_DONTNEED)` through the C library** | Chosen. The hooks report the range before they make the call, and the kernel turns down an unaligned address. |

The announcement comes after the change and before the slot is given back or its memory is freed, so the node's reuse of a slot
and holes in shared memory need nothing more. It is tested with both of UCX's hook modes and both fault mechanisms. For libfabric
I only read the source of its `memhooks` monitor; its `userfaultfd` monitor gets the kernel's own events, or cannot register a
view and then does not cache it. There was no RDMA hardware to try. A transfer that is in flight still needs its span pinned.

## Closed descriptors

The report was of zeros after `os.closerange`: closing the userfaultfd unregisters every view. The class is larger. A closed socket
lets the node reuse slots that are still mapped. And the program's next files take the same numbers, so the library would map, write
to and punch holes in the program's own files.

- *Check each descriptor before use, and die.* The zeros come from the kernel, between two checks.
- *Move descriptors to high numbers.* `closerange` closes those too.
- *Do all I/O on library threads.* That adds two thread hand-offs to every call, and small commits would pay.
- **Give each library thread its own descriptor table** (`close_range` with `CLOSE_RANGE_UNSHARE`), holding only the library's
  files. The program's threads still use the socket directly, after an `fstat` that shows that it is the same file. If it is
  not, the link's thread sends for them within 200 ms, and new calls get a new connection.

One thread stays in the program's table, to print errors to its current `stderr` and to close the library's descriptors there.
Before Linux 5.9, `unshare` parts the tables: see [REC5](bug-REC5-descriptors-on-old-kernels.md).

## Fork

A child's stores to a tiny view went to its private copy; that copy is now read-only. The other report was a hang:
`multiprocessing.Pool` waits for ever for a worker that was killed, and touching an inherited spilled array killed it. A better
message would not have cured the hang, and the user cannot know that an array has spilled. So children now inherit.

Before a fork the parent stores what has changed, opens a new connection, and has the node keep a snapshot of each view on it. A
snapshot shares the extents and copies only the map of what was written. The child starts a pager on that connection, at the same
addresses. Connecting lazily would have been cheaper, but the parent may change or free the array first, and nothing would say
when the node could let a snapshot go. Sending the parent's changed blocks to each child's snapshot would have left the parent
untouched, but a pool of eight workers would write them eight times.

The parent's blocks stay mapped and writable meanwhile, so it is a copy of each that is hashed and stored. Hashing the block in place
could miss a store that was later undone. `subprocess` uses `vfork` or `posix_spawn`, and pays none of this.

Sharing the extents was not enough for a view that is being written. The directory frees them when their transaction is closed, or
when its commit has been overwritten, so a child that outlived either died of SIGBUS. A snapshot now keeps its parent's
transaction from being closed, though not its locks, and shares the pin that the commit takes. One case is left. A commit frees the
extents that it does not name, so the child loses, loudly, those that the parent has wholly overwritten since the fork. Copying
them to the node's own flash would cure that, but would have to fit in the end call's 10 s.
