"""The parts of a slab that a restore writes. No I/O.

A backup has unwritten elements as the fill value. Writing those would charge their owner for them,
but each box costs the directory an entry, so only a few are cut out.
"""

import math
from collections.abc import Iterator
from itertools import islice, pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

_MOST_BOXES = 16
_LEAST_SAVED_BYTES = 4096
"""For each box. Together they must also save a sixteenth of the slab."""

Box = tuple[slice, ...]


def to_write(values: NDArray[Any], fill: bytes) -> list[Box]:
    """Disjoint boxes, outside which every element has the bytes `fill`."""
    is_set = _differs(values, fill)
    whole, count = [tuple(slice(0, n) for n in values.shape)], np.count_nonzero(is_set)
    if not count:
        return []
    if not _is_worthwhile(values, count, 1):
        return whole
    exact = [*islice(_exact(is_set), _MOST_BOXES + 1)]
    if len(exact) <= _MOST_BOXES and _is_worthwhile(values, count, len(exact)):
        return exact
    bounds = _bounds(is_set)
    size = math.prod(it.stop - it.start for it in bounds)
    return [bounds] if _is_worthwhile(values, size, 1) else whole


def _differs(values: NDArray[Any], fill: bytes) -> NDArray[np.bool_]:
    """By bytes, since NaN is unequal to itself and -0.0 is equal to 0.0."""
    word = f"u{math.gcd(len(fill), 8)}"
    words = values.reshape(-1).view(word).reshape(values.size, -1) != np.frombuffer(fill, word)
    return np.reshape(words if words.shape[1] == 1 else words.any(axis=1), values.shape)


def _is_worthwhile(values: NDArray[Any], written: int | np.integer[Any], boxes: int) -> bool:
    saved_bytes = (values.size - int(written)) * values.itemsize
    return saved_bytes >= max(values.nbytes // 16, boxes * _LEAST_SAVED_BYTES)


def _exact(is_set: NDArray[np.bool_]) -> Iterator[Box]:
    """Neighbouring rows that are alike share their boxes."""
    if not is_set.ndim:
        yield from [()] * bool(is_set)
        return
    rows = is_set.reshape(len(is_set), -1)
    changes = np.flatnonzero((rows[1:] != rows[:-1]).any(axis=1)) + 1
    for start, stop in pairwise(map(int, np.r_[0, changes, len(rows)])):
        yield from ((slice(start, stop), *inner) for inner in _exact(is_set[start]))


def _bounds(is_set: NDArray[np.bool_]) -> Box:
    axes = range(is_set.ndim)
    used = (np.flatnonzero(is_set.any(axis=(*axes[:at], *axes[at + 1 :]))) for at in axes)
    return tuple(slice(int(it[0]), int(it[-1]) + 1) for it in used)
