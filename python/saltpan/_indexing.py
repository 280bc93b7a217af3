"""NumPy's basic indexing, put into the terms that the pool takes. No I/O."""

import math
import operator
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

Axis = int | tuple[int | None, int | None, int]
"""One position, or a slice as (start, stop, step)."""

_WHOLE: Axis = (None, None, 1)
_LARGEST = 2**63 - 1


class Index(NamedTuple):
    """A basic index. It stays unresolved because the length of axis 0 is only known at begin."""

    axes: tuple[Axis, ...] = ()
    new_axes: tuple[int, ...] = ()
    """Where the view has an axis that came from `None`."""
    is_element: bool = False
    """Whether NumPy would give a scalar rather than an array."""

    def view_shape(self, resolved: Sequence[int]) -> tuple[int, ...]:
        """The shape that the pool resolved, with the new axes put in."""
        shape = list(resolved)
        for position in self.new_axes:
            shape.insert(position, 1)
        return tuple(shape)


def parse(index: Any, ndim: int) -> Index:
    """Check an index for an array of `ndim` axes."""
    parts = index if isinstance(index, tuple) else (index,)
    ellipses = sum(part is Ellipsis for part in parts)
    given = len(parts) - ellipses - sum(part is None for part in parts)
    if ellipses > 1:
        raise IndexError("an index can only have a single ellipsis ('...')")
    if given > ndim:
        raise IndexError(
            f"too many indices for array: array is {ndim}-dimensional, but {given} were indexed"
        )
    axes: list[Axis] = []
    new_axes: list[int] = []
    for part in parts:
        if part is Ellipsis:
            axes += [_WHOLE] * (ndim - given)
        elif part is None:
            new_axes.append(len(new_axes) + sum(isinstance(axis, tuple) for axis in axes))
        else:
            axes.append(_slice(part) if isinstance(part, slice) else _position(part))
    is_element = len(parts) == given == ndim and all(isinstance(axis, int) for axis in axes)
    return Index(tuple(axes), tuple(new_axes), is_element)


def _slice(part: slice) -> Axis:
    start, stop, step = (
        None if bound is None else max(-_LARGEST, min(operator.index(bound), _LARGEST))
        for bound in (part.start, part.stop, part.step)
    )
    if step is not None and step <= 0:
        raise ValueError(f"a range needs a positive step, not {step}; reverse its view instead")
    return start, stop, step or 1


def _position(part: Any) -> int:
    try:
        position = None if isinstance(part, bool | np.bool_) else operator.index(part)
    except TypeError:
        position = None
    if position is None:
        raise IndexError(
            "a range is made of integers, slices, '...' and None, "
            f"not {type(part).__name__}; use `.vindex`, or open a view and index that instead"
        )
    if abs(position) > _LARGEST:
        raise IndexError(f"index {position} is out of bounds")
    return position


def slabs(shape: Sequence[int], item_bytes: int, most_bytes: int) -> Iterator[tuple[slice, ...]]:
    """Cut an array into consecutive runs of at most `most_bytes`, or of one element if larger."""
    if math.prod(shape) == 0:
        return
    if not shape:
        yield ()
        return
    step_bytes = [item_bytes * math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
    cut = next((axis for axis, size in enumerate(step_bytes) if size <= most_bytes), len(shape) - 1)
    steps = max(1, most_bytes // step_bytes[cut])
    for outer in np.ndindex(*shape[:cut]):
        for start in range(0, shape[cut], steps):
            stop = min(start + steps, shape[cut])
            yield (*(slice(at, at + 1) for at in outer), slice(start, stop))


class Tiling:
    """The tiles of one shape that cover an array, numbered in C order.

    Attributes:
        count: How many there are.
    """

    def __init__(self, shape: Sequence[int], tile: Sequence[int]) -> None:
        self._axes = [range(0, length, step) for length, step in zip(shape, tile, strict=True)]
        self.count = math.prod(map(len, self._axes))

    @classmethod
    def of_slabs(cls, shape: Sequence[int], item_bytes: int, most_bytes: int) -> "Tiling":
        """The one whose tiles are the `slabs`."""
        first = [part.stop for part in next(slabs(shape, item_bytes, most_bytes), ())]
        return cls(shape, [*first, *(max(1, length) for length in shape[len(first) :])])

    def __getitem__(self, number: int) -> tuple[slice, ...]:
        tile = []
        for axis in reversed(self._axes):
            number, place = divmod(number, len(axis))
            tile.append(slice(axis[place], min(axis[place] + axis.step, axis.stop)))
        return tuple(reversed(tile))
