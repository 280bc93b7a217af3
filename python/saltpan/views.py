"""Flat views and system calls.

A view's pages are filled when the program touches them. The kernel does not wait for that on an
unprivileged user's behalf: a system call that meets an unfilled page fails with EFAULT. So bytes
are pinned before they go to one.
"""

import contextlib
from collections.abc import Iterator
from typing import Any, TypeVar

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from saltpan import _native

_ArrayT = TypeVar("_ArrayT", bound=NDArray[Any])


@contextlib.contextmanager
def pinned(part: _ArrayT) -> Iterator[_ArrayT]:
    """Keep part of a view in memory, for a system call or an MPI buffer.

        with temp.read() as x, saltpan.pinned(x[k]) as plane:
            comm.Send(plane, dest=1)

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
    owner: Any = array
    while (base := getattr(owner, "base", None)) is not None:
        owner = base
    if isinstance(owner, np.ndarray):
        return _native.spill_holding(owner.ctypes.data)
    return owner if isinstance(owner, _native.View) else None
