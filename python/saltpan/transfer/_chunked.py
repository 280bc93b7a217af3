"""Keeping each call into a file's library to a few chunks. No I/O.

HDF5 and Zarr take kilobytes for each chunk that a call touches, however small the chunk is.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

_MOST_CHUNKS = 1024

Tile = tuple[slice, ...]


class Chunked:
    """A file's variable, which gives and takes tiles of any number of chunks."""

    def __init__(self, variable: Any, shape: Sequence[int], chunks: Sequence[int] | None) -> None:
        self._variable, self._shape = variable, shape
        self.chunks = chunks and chunks[: len(shape)]  # A file spells text along one more axis.

    @property
    def source(self) -> Any:
        """The library's own variable."""
        return self._variable

    def __getitem__(self, tile: Any) -> Any:
        if len(pieces := [*self._pieces(tile)]) < 2:
            return self._variable[tile]
        values = None
        for in_file, in_tile in pieces:
            piece = np.asarray(self._variable[in_file])
            if values is None:
                values = np.empty([part.stop for part in pieces[-1][1]], piece.dtype)
            values[in_tile] = piece
        return values

    def __setitem__(self, tile: Any, values: NDArray[Any]) -> None:
        for in_file, in_tile in [*self._pieces(tile)] or [(tile, ...)]:
            self._variable[in_file] = values[in_tile]

    def _pieces(self, tile: Any) -> Iterator[tuple[Tile, Any]]:
        """Where each lies in the variable, and in the tile. They are cut between chunks."""
        if not self.chunks:
            return
        given = itertools.chain(() if tile is ... else tile, itertools.repeat(slice(None)))
        spans = [range(length)[part] for length, part in zip(self._shape, given, strict=False)]
        cuts: list[list[tuple[slice, slice]]] = []
        room = _MOST_CHUNKS
        for span, chunk in zip(spans[::-1], self.chunks[::-1], strict=True):
            first = span.start - span.start % chunk
            count = max(1, min(room, math.ceil((span.stop - first) / chunk)))
            edges = [span.start, *range(first, span.stop, count * chunk)[1:], span.stop]
            pairs = itertools.pairwise(edges)
            cuts.insert(0, [(slice(a, b), slice(a - span.start, b - span.start)) for a, b in pairs])
            room //= count
        for piece in itertools.product(*cuts):
            in_file, in_tile = zip(*piece, strict=True)
            yield in_file, in_tile
