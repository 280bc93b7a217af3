"""Flat views, spilled arrays and system calls.

A view's pages are filled when the program touches them. A system call that meets an unfilled page
works if the program runs under `saltpan exec`, or if the operator allows kernel faults. Otherwise
the usual reads, writes, sends and receives work, and the rest fail with EFAULT unless it is pinned.

**Paging.** A walk down columns takes at least 4 KiB of memory for each row and each array, and is
quickest with 64 KiB. A program that needs more pages at once than its node can hold is slow, and
prints one warning. A read-only view that fits in about two thirds of the node's memory stays wholly
mapped if it has a hint, or is swept again. Mapped blocks count in a program's resident size, so
views keep to a fifth of a Dask worker's `memory_limit`, and of `ulimit -m` where no cgroup limits
the job. Writable views are slow beyond the first 96 MiB of one transaction if there are thousands,
so declare fewer, larger ranges.

**After its transaction** a view is read-only. Writing to it raises, and writing through a slice
that was taken earlier kills the program. A pickled copy of an open write view is read-only too: to
send values that a worker may change, send `y.copy()`.

**Spilling.** Arrays of 1 MiB or more, and those of 128 KiB once they are many, spill if they would
not fit. An array is never spilled after it was made, and files in /dev/shm count as memory. A
spilled array shares the limits of a view, and is lost if its node crashes. If the node's flash has
no room, it goes to a nameless file in `TMPDIR` or /var/tmp, as do the stores of a writer that
cannot commit. If that is full too, the program dies of SIGBUS.

Spilling needs /proc, seccomp, and `userfaultfd` with write-protection: Linux 5.7 on x86-64, or 6.10
on ARM. Without those, an allocation that does not fit fails, unless `SALTPAN_SPILL=always`. One
that spills in that way has at most 15 TiB, and `mprotect` fails on it.

From Linux 6.13 on, a process takes a seccomp filter at its first spill, which refuses
`MADV_GUARD_INSTALL`. Set-user-id programs that it starts afterwards gain no privilege. No filter
sees advice that is given through a ring, so there a process spills or uses `io_uring`, whichever it
does first.

**Memory calls.**

- `mprotect` lasts on a spilled array, though a system call on a protected page may raise SIGSEGV in
  place of EFAULT. On a view it fails with EACCES, unless it asks to read and write.
- `MADV_DONTNEED` and `MADV_FREE` work on a spilled array as on private memory. A view keeps its
  bytes, but the program may be stopped if it is not under `saltpan exec`, or makes a bare call.
- `mlock` keeps the pages of neither. Use `pinned`.
- `munmap`, `mremap` and `MAP_FIXED` stop the program on a spilled array, and must not be used on a
  view.

**Forks.** A child may change its own copy of a spilled array. Changing one that has not spilled
takes a second copy in memory, so set `SALTPAN_HEAP` low if workers do that. A child has no part in
an open transaction, and its views are read-only. A fork first sends the node what has changed, so
it takes longer while large arrays are alive.

A child dies when it touches an array that it could not inherit. That is one which another thread
changed during the fork while it was pinned, one that is partly pinned in a process that is not
dumpable, or one whose old bytes found no room on the node's flash.
"""

import contextlib
import re
from collections.abc import Iterator
from typing import Any, TypeVar

from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from saltpan import _native

_ArrayT = TypeVar("_ArrayT", bound=NDArray[Any])

# How Python, MPI, NumPy, HDF5 and netCDF report EFAULT.
_BAD_ADDRESS = re.compile(r"Bad address|errno\D{1,3}14\b|requested and \d+ written|HDF error", re.I)


def explain(error: BaseException) -> None:
    """Add the remedy to an error that a system call on a view may have caused."""
    if isinstance(error, OSError | RuntimeError) and _BAD_ADDRESS.search(str(error)):
        advice = _native.system_call_advice()
        if advice and advice not in getattr(error, "__notes__", ()):
            error.add_note(advice)


@contextlib.contextmanager
def pinned(part: _ArrayT) -> Iterator[_ArrayT]:
    """Keep part of a view in memory, for the kernel or a device.

        with temp.read() as x, saltpan.pinned(x[k]) as plane:
            file.write(plane)

    MPI needs no pin, and under `saltpan exec` neither do files and sockets.
    All from its first byte to its last is pinned, so that must fit in the node's memory. A spilled
    temporary can be pinned too. An ordinary array is passed through.
    """
    view = view_behind(part)
    if view is None or part.size == 0:
        yield part
        return
    start, stop = byte_bounds(part)
    span = view.pin(start - view.address, stop - view.address)
    try:
        yield part
    finally:
        span.release()


def view_behind(array: NDArray[Any]) -> _native.View | None:
    """The view or spill that holds an array's bytes, unless they are in ordinary memory."""
    return _native.view_at(array.ctypes.data)
