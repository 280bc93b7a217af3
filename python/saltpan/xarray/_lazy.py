"""Reading what xarray selects from an array."""

import asyncio
import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from saltpan.array import Array

_BRIDGED_GAP_BYTES = 128 << 10
"""Positions that lie closer share compressed frames, so they are read together, gap and all."""
_BOX_BYTES = 8 << 20

Positions = range | NDArray[np.integer[Any]]
"""Ascending, along one axis."""


class Bounded(indexing.LazilyIndexedArray):
    """xarray's lazy layers check no bounds, and each adds the length to a negative position."""

    __slots__ = ()

    def _updated_key(self, new_key: indexing.ExplicitIndexer) -> Any:
        _check_bounds(new_key, self.shape)
        parts = map(_plain_if_empty, new_key.tuple, self.shape)
        key = super()._updated_key(type(new_key)(tuple(parts)))
        return type(key)(tuple(map(_plain_if_empty, key.tuple, self.array.shape)))


def _plain_if_empty(part: Any, length: int) -> Any:
    """One that runs backwards from before the start would be taken for the whole axis."""
    return slice(0) if isinstance(part, slice) and not range(length)[part] else part


def _check_bounds(key: indexing.ExplicitIndexer, shape: Sequence[int]) -> None:
    for part, length in zip(key.tuple, shape, strict=False):
        if isinstance(part, int | np.ndarray) and np.size(part):
            for end in (int(np.min(part)), int(np.max(part))):
                if not -length <= end < length:
                    raise IndexError(f"index {end} is out of bounds for a length of {length}")


class LazyArray(BackendArray):
    """An array of a snapshot, which xarray indexes when it needs values."""

    def __init__(self, array: Array) -> None:
        self.shape, self.dtype = array.shape, array.dtype
        self._array = array

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        _check_bounds(key, self.shape)
        if isinstance(key, indexing.VectorizedIndexer):
            arrays = indexing._arrayize_vectorized_indexer(key, self.shape).tuple
            return np.asarray(self._array.vindex[arrays], self.dtype)
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    async def async_getitem(self, key: indexing.ExplicitIndexer) -> Any:
        """For `load_async`."""
        return await asyncio.to_thread(self.__getitem__, key)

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
