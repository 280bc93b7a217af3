"""NumPy's functions for files, made to work on views and spilled arrays.

This matters only in a process that has neither kernel faults nor the preloaded library.
"""

import contextlib
import functools
import os
from collections.abc import Callable
from typing import Any, BinaryIO

import numpy as np
from numpy.lib import format as npy
from numpy.typing import NDArray

from saltpan._memory import UNSPILLED_BYTES
from saltpan.views import view_behind


class _Stream:
    """A file without its descriptor. NumPy copies to such a thing in small pieces."""

    def __init__(self, file: BinaryIO) -> None:
        self.write = file.write


@functools.cache
def wrap() -> None:
    """Make `np.save`, `np.load` and `np.fromfile` work on views and spilled arrays.

    They hand a whole array to one system call if the file is a real one. NumPy has no hook for a
    plain ndarray, so its two public functions that do this are wrapped.
    """
    write_array, fromfile = npy.write_array, np.fromfile

    @functools.wraps(write_array)
    def write(fp: Any, array: NDArray[Any], *args: Any, **options: Any) -> None:
        write_array(fp if view_behind(array) is None else _Stream(fp), array, *args, **options)

    @functools.wraps(fromfile)
    def read(
        file: Any, dtype: Any = float, count: int = -1, sep: str = "", offset: int = 0, **rest: Any
    ) -> Any:
        if sep or rest or not np.dtype(dtype).itemsize:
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
    whole, step = np.empty(count, dtype), max(UNSPILLED_BYTES // dtype.itemsize, 1)
    for start in range(0, count, step):
        wanted = min(step, count - start)
        piece = fromfile(file, dtype, wanted)
        whole[start : start + len(piece)] = piece
        if len(piece) < wanted:
            return whole[: start + len(piece)].copy()
    return whole
