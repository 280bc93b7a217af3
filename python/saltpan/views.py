"""Flat views and system calls.

A view's pages are filled when the program touches them. The kernel does not wait for that on an
unprivileged user's behalf: a system call that meets an unfilled page fails with EFAULT. So bytes
are pinned before they go to one.
"""

import contextlib
import functools
import os
from collections.abc import Callable, Iterator
from typing import Any, BinaryIO, TypeVar

import numpy as np
from numpy.lib import format as npy
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from saltpan import _native

_ArrayT = TypeVar("_ArrayT", bound=NDArray[Any])
_PIECE_BYTES = 1 << 19
"""Too small to be spilled."""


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
    """A file without its descriptor. NumPy copies to such a thing in small pieces."""

    def __init__(self, file: BinaryIO) -> None:
        self.write = file.write


@functools.cache
def teach_numpy_to_save() -> None:
    """Make `np.save`, `np.load` and `np.fromfile` work on views and spilled arrays.

    They hand a whole array to one system call if the file is a real one. NumPy has no hook for a
    plain ndarray, so its two public functions that do this are wrapped.
    """
    write_array, fromfile = npy.write_array, np.fromfile

    @functools.wraps(write_array)
    def write(fp: Any, array: NDArray[Any], *args: Any, **options: Any) -> None:
        write_array(fp if _view_behind(array) is None else _Stream(fp), array, *args, **options)

    @functools.wraps(fromfile)
    def read(
        file: Any, dtype: Any = float, count: int = -1, sep: str = "", offset: int = 0, **rest: Any
    ) -> Any:
        if sep or rest or not _native.is_spilling() or not np.dtype(dtype).itemsize:
            return fromfile(file, dtype, count, sep, offset, **rest)
        with contextlib.ExitStack() as stack:
            if isinstance(file, str | bytes | os.PathLike):
                file = stack.enter_context(open(file, "rb"))
            fromfile(file, dtype, 0, "", offset)  # Checks the arguments, and moves by the offset.
            return _read_in_pieces(fromfile, file, np.dtype(dtype), count)

    npy.write_array, np.fromfile = write, read  # type: ignore[assignment]


def _read_in_pieces(
    fromfile: Callable[..., NDArray[Any]], file: BinaryIO, dtype: np.dtype[Any], count: int
) -> NDArray[Any]:
    if count < 0:
        start = file.tell()
        count = max(file.seek(0, os.SEEK_END) - start, 0) // dtype.itemsize
        file.seek(start)
    whole, step = np.empty(count, dtype), max(_PIECE_BYTES // dtype.itemsize, 1)
    for start in range(0, count, step):
        wanted = min(step, count - start)
        piece = fromfile(file, dtype, wanted)
        whole[start : start + len(piece)] = piece
        if len(piece) < wanted:
            return whole[: start + len(piece)].copy()
    return whole
