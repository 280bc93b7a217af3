"""The lazy layers that remember what a program has selected from a variable. No I/O.

They are xarray's own, but for two things. They check bounds. And positions that are the same all
along an axis of the result stay one row, where xarray writes them out: that takes 8 bytes for each
value and axis, and follows every `transpose` of a lazy variable.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.core import indexing

Positions = NDArray[np.int64]


class Bounded(indexing.LazilyIndexedArray):
    """A slice, a position or a list of them along each axis."""

    __slots__ = ()

    @classmethod
    def over(cls, data: Any) -> "Bounded":
        """Takes the place of such a layer of xarray's, or else lies on the data."""
        is_a_layer = isinstance(data, indexing.LazilyIndexedArray)
        return cls(data.array, data.key) if is_a_layer else cls(data)

    def _updated_key(self, new_key: indexing.ExplicitIndexer) -> Any:
        check_bounds(new_key, self.shape)
        parts = map(_plain_if_empty, new_key.tuple, self.shape)
        key = super()._updated_key(type(new_key)(tuple(parts)))
        return type(key)(tuple(map(_plain_if_empty, key.tuple, self.array.shape)))

    def _vindex_get(self, indexer: indexing.VectorizedIndexer) -> Any:
        return Picked(self.array, self.key).vindex[indexer]

    def transpose(self, order: Sequence[int]) -> Any:
        return Picked(self.array, self.key).transpose(order)  # type: ignore[no-untyped-call]


class Picked(indexing.LazilyVectorizedIndexedArray):
    """Points, whose positions along each axis are broadcast together."""

    __slots__ = ()

    def _updated_key(self, new_key: indexing.ExplicitIndexer) -> Any:
        if not self.key.tuple:
            return new_key
        check_bounds(new_key, self.shape)
        if isinstance(new_key, indexing.VectorizedIndexer):
            new_key = indexing._arrayize_vectorized_indexer(new_key, self.shape)
        else:
            new_key = indexing._outer_to_vectorized_indexer(new_key, self.shape)  # type: ignore[arg-type]
        shape, new = np.broadcast(*new_key.tuple).shape, [*map(compact, new_key.tuple)]

        def follow(old: Positions) -> Positions:
            index = (each if n != 1 else 0 for each, n in zip(new, old.shape, strict=True))
            return np.broadcast_to(old[tuple(index)], shape)

        return indexing.VectorizedIndexer(tuple(follow(compact(old)) for old in self.key.tuple))


def compact(positions: Positions) -> Positions:
    """With a length of 1 along each axis along which they have been broadcast."""
    return positions[(*(slice(None if stride else 1) for stride in positions.strides), ...)]


def check_bounds(key: indexing.ExplicitIndexer, shape: Sequence[int]) -> None:
    """The layers of xarray do not, and each adds the length to a negative position."""
    for part, length in zip(key.tuple, shape, strict=False):
        if isinstance(part, int | np.ndarray) and np.size(part):
            positions = compact(np.asarray(part))
            for end in (int(positions.min()), int(positions.max())):
                if not -length <= end < length:
                    raise IndexError(f"index {end} is out of bounds for a length of {length}")


def _plain_if_empty(part: Any, length: int) -> Any:
    """One that runs backwards from before the start would be taken for the whole axis."""
    return slice(0) if isinstance(part, slice) and not range(length)[part] else part
