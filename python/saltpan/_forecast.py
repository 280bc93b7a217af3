"""Tells the pager which points of a view a fancy index is about to touch.

It can then fetch thousands at once, where faults would bring them one round trip at a time.
"""

import contextlib
import functools
import math
import mmap
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _native

_LEAST_POINTS, _MOST_POINTS = 64, 1 << 18
_LONGEST_RUN_BYTES = 64 << 10
"""The pager finds its own way through longer runs, and through points that skip few pages."""


@functools.cache
def install() -> None:
    """Watch `x[index]` and `x[index] = values`."""
    _native.watch_subscripts(announce)


def announce(array: NDArray[Any], index: Any) -> None:
    """Tell the pager of an index's points, if the array is a view and they are scattered."""
    indices = list(index) if type(index) is tuple else [index]
    if not any(type(each) is np.ndarray and each.size >= _LEAST_POINTS for each in indices):
        return
    address = array.__array_interface__["data"][0]
    # NumPy will say what is wrong with an index, or may understand one that is not understood here.
    with contextlib.suppress(IndexError, TypeError, ValueError):
        if array.size and (view := _native.view_at(address)):
            starts, run_bytes = _runs(array, indices)
            starts += address
            steps = np.abs(np.diff(starts // mmap.PAGESIZE, prepend=0))
            skips = np.count_nonzero(steps > 1 + run_bytes / mmap.PAGESIZE)
            if run_bytes <= _LONGEST_RUN_BYTES and 4 * skips > np.count_nonzero(steps):
                view.forecast((starts[steps > 0] - view.address).tobytes(), run_bytes)


def _runs(array: NDArray[Any], indices: list[Any]) -> tuple[NDArray[np.int64], int]:
    """Where each point starts, from the array's first item, and how far what it selects reaches."""
    at = next((at for at, each in enumerate(indices) if each is ...), len(indices))
    before, after = indices[:at], indices[at + 1 :]
    indices = before + [slice(None)] * (array.ndim - len(before) - len(after)) + after
    points, first, run_bytes = [], 0, array.itemsize
    for index, length, stride in zip(indices, array.shape, array.strides, strict=True):
        if isinstance(index, slice):
            along = range(length)[index]
            low, high = sorted([along[0] * stride, along[-1] * stride])
            first, run_bytes = first + low, run_bytes + high - low
        elif (index := np.asarray(index)).dtype.kind in "iu":
            points.append((index, length, stride))
        else:
            raise TypeError("a mask goes through an array in order")
    shape = np.broadcast_shapes(*(index.shape for index, _, _ in points))
    starts = np.full(min(math.prod(shape), _MOST_POINTS), first, np.int64)
    for index, length, stride in points:
        starts += (
            np.broadcast_to(index, shape).flat[: len(starts)].astype(np.int64) % length * stride
        )
    return starts, run_bytes
