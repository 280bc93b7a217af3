"""Reading what xarray selects from an array."""

import asyncio
import contextlib
import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from saltpan import _memory
from saltpan.array import Array
from saltpan.errors import RangeLost
from saltpan.xarray._layers import check_bounds, compact

_BRIDGED_GAP_BYTES = 128 << 10
"""Positions that lie closer share compressed frames, so they are read together, gap and all."""
_BOX_BYTES = 8 << 20
_DENSE_SHARE = 16
"""Points that are one in so many values of their box are quicker taken out of a copy of it."""

Positions = range | NDArray[np.integer[Any]]
"""Ascending, along one axis."""


class LazyArray(BackendArray):
    """An array of a snapshot, which xarray indexes when it needs values."""

    def __init__(self, array: Array) -> None:
        self.shape, self.dtype = array.shape, array.dtype
        self._array = array

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        check_bounds(key, self.shape)
        if isinstance(key, indexing.VectorizedIndexer):
            return self._read_points(indexing._arrayize_vectorized_indexer(key, self.shape).tuple)
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    async def async_getitem(self, key: indexing.ExplicitIndexer) -> Any:
        """For `load_async`."""
        return await asyncio.to_thread(self.__getitem__, key)

    def _read_points(self, arrays: Sequence[NDArray[np.int64]]) -> Any:
        """The result's memory is in the array's order, so a transposition costs nothing."""
        shape = np.broadcast_shapes(*(each.shape for each in arrays))
        if not math.prod(shape):
            return np.empty(shape, self.dtype)
        arrays = [compact(each) % length for each, length in zip(arrays, self.shape, strict=True)]
        spans = [[axis for axis, n in enumerate(each.shape) if n > 1] for each in arrays]
        spanned = [axis for each in spans for axis in each]
        order = [*dict.fromkeys([*spanned, *range(len(shape))])]
        arrays = [each.transpose(order) for each in arrays]
        distinct = np.broadcast_shapes(*(each.shape for each in arrays))
        if len(set(spanned)) == len(spanned) and all(len(each) <= 1 for each in spans):
            values = self[indexing.OuterIndexer(tuple(map(_as_outer, arrays)))]
        else:
            self._pick(arrays, values := _memory.empty_copy(distinct, self.dtype))
        values = np.asarray(values, self.dtype).reshape(distinct).transpose(np.argsort(order))
        return values if values.shape == shape else np.broadcast_to(values, shape).copy()

    def _pick(self, arrays: Sequence[NDArray[np.int64]], out: NDArray[Any]) -> None:
        """Goes through the array once, in pieces if the points' first positions are in order."""
        box = [range(each.min(), each.max() + 1) for each in arrays]
        box_bytes = math.prod(map(len, box)) * out.itemsize
        is_dense = box_bytes <= _DENSE_SHARE * out.nbytes
        if is_dense and box_bytes <= _BOX_BYTES:
            with contextlib.suppress(RangeLost):  # That may lie between the points.
                values = self._array[tuple(slice(each.start, each.stop) for each in box)]
                out[...] = values[tuple(a - b.start for a, b in zip(arrays, box, strict=True))]
                return
        elif (is_dense or out.nbytes > _BOX_BYTES) and (axis := _sorted_axis(arrays)) is not None:
            for half in (slice(out.shape[axis] // 2), slice(out.shape[axis] // 2, None)):
                part = (*[slice(None)] * axis, half)
                self._pick([it[part] if it.shape[axis] > 1 else it for it in arrays], out[part])
            return
        out[...] = self._array.vindex[tuple(arrays)]

    def _read(self, key: tuple[Any, ...]) -> Any:
        if not any(isinstance(part, np.ndarray) for part in key):
            try:
                return self._array[(*key, ...)]
            except MemoryError:  # Too large to copy even to flash, so it stays a read-only view.
                with self._array.read((*key, ...)) as view:
                    return view
        axes = [
            range(length)[part] if isinstance(part, slice) else np.atleast_1d(part) % length
            for part, length in zip(key, self.shape, strict=True)
        ]
        out = np.empty([*map(len, axes)], self.dtype)
        if out.size:
            self._gather(axes, out)
        return out[
            tuple(slice(None) if np.ndim(part) or isinstance(part, slice) else 0 for part in key)
        ]

    def _gather(self, axes: Sequence[Positions], out: NDArray[Any]) -> None:
        """Reads the box around the positions, unless that is large or has wide gaps."""
        box = [each if isinstance(each, range) else range(each[0], each[-1] + 1) for each in axes]
        axis, cuts = self._wide_gaps(axes)
        if not cuts and out.size > 1 and math.prod(map(len, box)) * out.itemsize > _BOX_BYTES:
            axis = next(axis for axis, length in enumerate(out.shape) if length > 1)
            cuts = [out.shape[axis] // 2]
        if cuts:
            for start, stop in pairwise([0, *cuts, out.shape[axis]]):
                part = [*axes[:axis], axes[axis][start:stop], *axes[axis + 1 :]]
                self._gather(part, out[(*[slice(None)] * axis, slice(start, stop))])
            return
        values = self._array[tuple(slice(each.start, each.stop, each.step) for each in box)]
        for axis, each in enumerate(axes):
            if isinstance(each, np.ndarray):
                values = values.take(each - each[0], axis)
        out[...] = values

    def _wide_gaps(self, axes: Sequence[Positions]) -> tuple[int, list[int]]:
        """The first axis whose list has any, and the places in that list at which they end."""
        for axis, each in enumerate(axes):
            if isinstance(each, np.ndarray):
                step_bytes = math.prod(self.shape[axis + 1 :]) * self.dtype.itemsize
                if (
                    ends := np.flatnonzero(np.diff(each) - 1 > _BRIDGED_GAP_BYTES // step_bytes)
                ).size:
                    return axis, (ends + 1).tolist()
        return 0, []


def _as_outer(positions: NDArray[np.int64]) -> Any:
    """A slice if they are evenly spaced, and otherwise their list."""
    positions = positions.ravel()
    first, steps = int(positions[0]), np.unique(np.diff(positions))
    if len(steps) > 1 or not steps.all():
        return positions
    step = int(steps[0]) if steps.size else 1
    return slice(first, stop if (stop := first + step * len(positions)) >= 0 else None, step)


def _sorted_axis(arrays: Sequence[NDArray[np.int64]]) -> int | None:
    """The one axis of the result along which the first positions that vary rise, or else fall."""
    first = next((each for each in arrays if each.size > 1), None)
    if first is None or first.size not in first.shape:
        return None
    steps = np.diff(first.ravel())
    return first.shape.index(first.size) if steps.min() >= 0 or steps.max() <= 0 else None
