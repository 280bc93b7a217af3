"""Flat views and system calls.

A view's pages are filled when the program touches them. A system call that meets an unfilled page
works if the program runs under `saltpan exec`, or if the operator allows kernel faults. Otherwise
the usual reads, writes, sends and receives work, and the rest fail with EFAULT unless it is pinned.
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
