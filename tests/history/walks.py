"""Reads and writes patches of a view down their columns, from several threads."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from . import stamps
from .layout import Tile
from .workload import Walk


def _buffer(like: np.ndarray) -> np.ndarray:
    """Memory that NumPy did not allocate, so that it is never spilled."""
    return np.frombuffer(bytearray(like.nbytes), like.dtype).reshape(like.shape)


def _copy(target: np.ndarray, source: np.ndarray, walk: Walk) -> None:
    for column in range(0, source.shape[1], walk.width)[:: -1 if walk.backwards else 1]:
        target[:, column : column + walk.width] = source[:, column : column + walk.width]


def _for_each_patch(work: Callable, walk: Walk) -> list:
    with ThreadPoolExecutor(walk.threads) as threads:
        return list(threads.map(work, walk.patches))


def read(view: np.ndarray, tile: Tile, walk: Walk) -> Iterator[tuple[Tile, stamps.Summary]]:
    def read_patch(patch: Tile) -> stamps.Summary:
        source = view[patch.within(tile)]
        values, summary = _buffer(source), stamps.Summary()
        _copy(values, source, walk)
        for row, chunk in stamps.chunks(patch):
            summary.add(values[row : row + len(chunk.rows)], chunk)
        return summary

    return zip(walk.patches, _for_each_patch(read_patch, walk), strict=True)


def write(view: np.ndarray, tile: Tile, walk: Walk, stamp: int) -> None:
    def write_patch(patch: Tile) -> None:
        target = view[patch.within(tile)]
        values = _buffer(target)
        for row, chunk in stamps.chunks(patch):
            values[row : row + len(chunk.rows)] = stamps.stored(stamp, chunk)
        _copy(target, values, walk)

    _for_each_patch(write_patch, walk)
