"""The right answers, worked out without the pool and by other methods than the programs use.

A field starts as the sum of two outer products of random vectors, modulo 2**32. The stencil is
linear and separable, so smoothing those four vectors gives any cell after any sweep, exactly.
"""

from functools import lru_cache
from itertools import pairwise

import numpy as np
from numpy.typing import ArrayLike, NDArray

from saltpan_site_day import log

Cells = NDArray[np.uint32]
Box = tuple[slice, slice]


class WrongAnswer(Exception):
    """What the pool gave differs from the reference."""


def check(what: str, found: ArrayLike, expected: ArrayLike) -> None:
    """Log a difference before raising it, so that a job's restart cannot hide it."""
    if not np.array_equal(found, expected):
        log.emit("wrong", what=what)
        raise WrongAnswer(f"wrong answer: {what}")


@lru_cache(maxsize=8)
def _vectors(side: int, user: int, job: int, sweeps: int) -> Cells:
    vectors = np.random.default_rng([user, job]).integers(2**32, size=(4, side), dtype=np.uint32)
    vectors[:, [0, -1]] = 0
    for _ in range(sweeps):
        vectors[:, 1:-1] = vectors[:, :-2] + vectors[:, 1:-1] + vectors[:, 2:]
    return vectors


def field(side: int, user: int, job: int, sweeps: int, box: Box) -> Cells:
    """Part of the field of a user's job, after so many sweeps. Its edge is always zero."""
    a, b, c, d = _vectors(side, user, job, sweeps)
    rows, columns = box
    cells: Cells = a[rows, None] * b[columns]
    cells += c[rows, None] * d[columns]
    return cells


def cluster_totals(cells: Cells, centres: list[int]) -> NDArray[np.int64]:
    """The count and the sum of the values nearest to each centre, by sorting."""
    values = np.sort(cells, axis=None)
    limits = np.array([(low + high) // 2 for low, high in pairwise(centres)], np.uint32)
    clusters = np.split(values, values.searchsorted(limits, side="right"))
    return np.array([(len(each), each.sum(dtype=np.int64)) for each in clusters])


def core_points(cells: Cells, threshold: int, neighbours: int) -> int:
    """How many inner cells reach the threshold, with so many of the nine around them. By lists."""
    width = cells.shape[1]
    flat = cells.ravel()
    points = np.flatnonzero(flat[width:-width] >= threshold) + width
    points = points[(points % width > 0) & (points % width < width - 1)]
    around = np.add.outer([-width, 0, width], [-1, 0, 1]).reshape(9, 1)
    return int(((flat[points + around] >= threshold).sum(axis=0) >= neighbours).sum())
