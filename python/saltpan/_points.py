"""NumPy's advanced indexing, as offsets into an array. No I/O.

An element's offset is a sum of one term for each axis. The terms are added up in two parts that
share no axis of the result, such as the places of some profiles and their levels. So the offsets
take as much memory as the two parts do, and not as their product.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan._chained import check_copy_is_kept

Offsets = NDArray[np.int64]
Part = range | Offsets | None
"""Positions along an axis, or a new axis."""


class VectorIndexer:
    """What `Array.vindex` gives."""

    def __init__(self, read: Callable[[Any], Any]) -> None:
        self._read = read

    def __getitem__(self, index: Any) -> Any:
        check_copy_is_kept()
        return self._read(index)


class Points:
    """Runs of `run` elements, at each sum of one of `rows` and one of `columns`. Both ascend."""

    def __init__(self, index: Any, shape: Sequence[int]) -> None:
        parts, are_adjacent = _resolve(index, shape)
        positions, self.shape = _place(parts, are_adjacent)
        strides = [math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
        terms = [each * stride for each, stride in zip(positions, strides, strict=True)]
        self.run, start = 1, 0
        for part in reversed(parts):
            if not isinstance(part, range) or part.step * strides[len(terms) - 1] != self.run:
                break
            start += part.start * strides[len(terms) - 1]
            self.run *= terms.pop().size
        rows, columns = _add_up(terms, len(self.shape))
        self.rows, self._row = _distinct(rows)
        self.columns, self._column = _distinct(columns + start)

    def arrange(self, runs: NDArray[Any]) -> Any:
        """The result, given the runs by row and column."""
        return runs[self._row, self._column].reshape(self.shape)[()]


class Box:
    """The smallest range round some runs of `Points`, which are given by their numbers."""

    def __init__(self, points: Points, shape: Sequence[int], numbers: Offsets) -> None:
        rows, columns = np.divmod(numbers, len(points.columns))
        offsets = points.rows[rows] + points.columns[columns]
        order = np.argsort(offsets)
        self.numbers = numbers[order]
        """In the order in which they lie."""
        firsts = np.array(np.unravel_index(offsets[order], shape))
        starts = firsts.min(1)
        stops = np.max(np.unravel_index(offsets + points.run - 1, shape), 1) + 1
        self.index = tuple(map(slice, starts, stops))
        self.offsets: Any = np.ravel_multi_index([*(firsts - starts[:, None])], stops - starts)
        """Where the runs start in the range."""


def _resolve(index: Any, shape: Sequence[int]) -> tuple[list[Part], bool]:
    """A part for each axis and each `None`, and whether nothing parts the arrays and integers."""
    given = [
        part if part is None or part is ... or isinstance(part, slice) else _as_array(part)
        for part in (index if isinstance(index, tuple) else (index,))
    ]
    arrays = [at for at, part in enumerate(given) if isinstance(part, np.ndarray)]
    named = sum(isinstance(part, slice) for part in given)
    named += sum(it.ndim if it.dtype == bool else 1 for it in given if isinstance(it, np.ndarray))
    if (ellipses := sum(part is ... for part in given)) > 1:
        raise IndexError("an index can only have a single ellipsis ('...')")
    if named > len(shape):
        problem = f"array is {len(shape)}-dimensional, but {named} were indexed"
        raise IndexError(f"too many indices for array: {problem}")
    parts: list[Part] = []
    for part in given if ellipses else [*given, ...]:
        axis = sum(each is not None for each in parts)
        if part is None:
            parts.append(None)
        elif isinstance(part, slice):
            parts.append(range(shape[axis])[part])
        elif not isinstance(part, np.ndarray):
            parts += map(range, shape[axis : axis + len(shape) - named])
        elif part.dtype != bool:
            parts.append(_within(part, axis, shape[axis]))
        elif part.shape == (masked := tuple(shape[axis : axis + part.ndim])):
            parts += part.nonzero()
        else:
            raise IndexError(f"a mask of shape {part.shape} does not match axes of {masked}")
    return parts, not arrays or arrays[-1] - arrays[0] < len(arrays)


def _as_array(part: Any) -> NDArray[Any]:
    if np.ma.is_masked(part):
        raise IndexError("some positions are masked; leave them out, as with `.compressed()`")
    array = np.asarray(part)
    if array.dtype.kind in "iu" or (array.dtype == bool and array.ndim):
        return array
    if array.size:
        kinds = "integers, slices, '...', None, and arrays of integers or booleans"
        raise IndexError(f"an index is made of {kinds}, not {array.dtype}")
    return array.astype(np.int64)


def _within(positions: NDArray[Any], axis: int, length: int) -> Offsets:
    for end in (int(positions.min()), int(positions.max())) if positions.size else ():
        if not -length <= end < length:
            raise IndexError(f"index {end} is out of bounds for axis {axis} with size {length}")
    return np.asarray(positions.astype(np.int64) % max(length, 1))


def _place(parts: Sequence[Part], are_adjacent: bool) -> tuple[list[Offsets], tuple[int, ...]]:
    """Each axis's positions, along the axes that NumPy gives them in the result; and its shape."""
    arrays = {at: part for at, part in enumerate(parts) if isinstance(part, np.ndarray)}
    shapes = [each.shape for each in arrays.values()]
    try:
        together = np.broadcast_shapes(*shapes)
    except ValueError:
        raise IndexError(f"arrays of positions of shapes {shapes} cannot be broadcast") from None
    first = min(arrays, default=0) if are_adjacent else 0
    shape = [1 if part is None else len(part) for at, part in enumerate(parts) if at not in arrays]
    shape[first:first] = together
    others = iter([*range(first), *range(first + len(together), len(shape))])
    placed = []
    for at, part in enumerate(parts):
        end = first + len(together) if at in arrays else next(others) + 1
        if part is not None:
            each = np.arange(part.start, part.stop, part.step) if isinstance(part, range) else part
            placed.append(
                each.reshape((1,) * (end - each.ndim) + each.shape + (1,) * len(shape[end:]))
            )
    return placed, tuple(shape)


def _add_up(terms: Sequence[Offsets], ndim: int) -> tuple[Offsets, Offsets]:
    """The sum of the largest term and all that are tied to it by an axis, and that of the rest."""
    zero = np.zeros((1,) * ndim, np.int64)
    *rest, tied = sorted([zero, *terms], key=np.size)
    while sharing := [at for at, each in enumerate(rest) if _share_an_axis(each, tied)]:
        tied = tied + rest.pop(sharing[0])
    return tied, sum(rest, zero)


def _share_an_axis(one: Offsets, other: Offsets) -> bool:
    return any(1 not in lengths for lengths in zip(one.shape, other.shape, strict=True))


def _distinct(offsets: Offsets) -> tuple[Offsets, NDArray[np.intp]]:
    distinct, places = np.unique(offsets, return_inverse=True)
    return distinct, places.reshape(offsets.shape)
