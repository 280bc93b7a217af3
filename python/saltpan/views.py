"""Flat views and system calls.

A view's pages are filled when the program touches them. The kernel does not wait for that on an
unprivileged user's behalf: a system call that meets an unfilled page fails with EFAULT. So bytes
are pinned before they go to one.
"""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any, BinaryIO, TypeVar

import numpy as np
from numpy.lib import format as npy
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
    view = _view_behind(part)
    if view is None or part.size == 0:
        yield part
        return
    start, stop = byte_bounds(part)
    span = view.pin(start - view.address, stop - view.address)
    try:
        yield part
    finally:
        span.release()


def _view_behind(array: NDArray[Any]) -> _native.View | None:
    owner: Any = array
    while (base := getattr(owner, "base", None)) is not None:
        owner = base
    if isinstance(owner, np.ndarray):
        return _native.spill_holding(owner.ctypes.data)
    return owner if isinstance(owner, _native.View) else None


class _Stream:
    """A file without its descriptor. NumPy copies to and from such a thing in small pieces."""

    def __init__(self, file: BinaryIO) -> None:
        self.read = file.read
        self.write = file.write


@functools.cache
def teach_numpy_to_save() -> None:
    """Make `np.save` and `np.load` work on views and spilled arrays, instead of raising OSError.

    They hand a whole array to one system call if the file is a real one. NumPy has no hook for a
    plain ndarray, so its two public functions that decide this are wrapped.
    """
    write_array, read_array = npy.write_array, npy.read_array

    @functools.wraps(write_array)
    def write(fp: Any, array: NDArray[Any], *args: Any, **options: Any) -> None:
        write_array(fp if _view_behind(array) is None else _Stream(fp), array, *args, **options)

    @functools.wraps(read_array)
    def read(fp: Any, *args: Any, **options: Any) -> Any:
        # A pickled array is never spilled through a system call, and pickle wants the real file.
        streamed = _native.is_spilling() and not (args or options.get("allow_pickle"))
        return read_array(_Stream(fp) if streamed else fp, *args, **options)

    npy.write_array, npy.read_array = write, read
