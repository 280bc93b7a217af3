"""Which source gives each element of a variable, where two give one, and where none does. No I/O.

The edges of all the sources' boxes cut a variable into a grid of cells, and each cell has an owner.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from saltpan.transfer._axis import Run

Box = tuple[tuple[int, int], ...]
"""A start and a stop along each of some axes."""

_MOST_CELLS = 1 << 26


class Piece(NamedTuple):
    """What one source gives of a variable."""

    source: int
    runs: tuple[Run, ...]
    """One for each of the variable's joined dimensions."""

    @property
    def box(self) -> Box:
        """Where it lies in the dataset."""
        return tuple((run.start, run.stop) for run in self.runs)

    def clipped(self, box: Box) -> "Piece":
        """The part of it inside a box."""
        runs = (run.clipped(*span) for run, span in zip(self.runs, box, strict=True))
        return Piece(self.source, tuple(runs))


class Cover:
    """That of the variables which come from the same sources, along the same dimensions.

    Attributes:
        owned: Disjoint pieces, which give all that any source gives.
        overlaps: Each part of a piece that is not used, with the part that is used in its place.
    """

    def __init__(
        self, paths: list[str], lengths: dict[str, int], pieces: Sequence[Piece], *, is_grid: bool
    ) -> None:
        """Of two `pieces` that have an element, the earlier one gives it."""
        self.paths, self.dims, self.is_grid = paths, tuple(lengths), is_grid
        self._edges = [
            sorted({0, length, *(edge for each in pieces for edge in each.runs[axis][:2])})
            for axis, length in enumerate(lengths.values())
        ]
        self._numbers = [{edge: n for n, edge in enumerate(edges)} for edges in self._edges]
        if math.prod(shape := [len(edges) - 1 for edges in self._edges]) > _MOST_CELLS:
            raise ValueError(
                f"the files of {paths[0]!r} lie on no common grid of {', '.join(self.dims)}; check "
                "that they are of one model, or import a part of them and `--append` the rest"
            )
        owners = np.full(shape, -1, np.int32)
        for number in reversed(range(len(pieces))):
            owners[self._cells(pieces[number].box)] = number
        self.owned: list[Piece] = []
        self.overlaps: list[tuple[Piece, Piece]] = []
        for number, piece in enumerate(pieces):
            region = owners[cells := self._cells(piece.box)]
            if (region == number).all():
                self.owned.append(piece)
                continue
            for owner in np.unique(region).tolist():
                for box in self._boxes(region == owner, [each.start for each in cells]):
                    if owner == number:
                        self.owned.append(piece.clipped(box))
                    else:
                        self.overlaps.append((piece.clipped(box), pieces[owner].clipped(box)))
        self._sources = np.array([*(each.source for each in pieces), -1], np.int32)[owners]

    def gap(self, but_for: Sequence[Box] = ()) -> tuple[int, ...] | None:
        """The first position that no source gives, outside these boxes, whose edges pieces have."""
        is_empty = np.array(self._sources < 0)
        for box in but_for:
            is_empty[self._cells(box)] = False
        for box in self._boxes(is_empty, [0] * len(self.dims)):
            return tuple(start for start, _ in box)
        return None

    def boxes_by_group(self, groups: NDArray[Any], *, fills_rows: bool) -> dict[int, list[Box]]:
        """Few boxes that hold what each group of sources gives. A negative group gets none.

        With `fills_rows` they take in the gaps along the last dimension, so that rows are whole.
        """
        sources = self._sources
        if fills_rows and sources.size:
            is_given = sources >= 0
            before = np.maximum.accumulate(is_given * np.arange(sources.shape[-1]), axis=-1)
            nearest = np.maximum(before, is_given.argmax(-1, keepdims=True))
            sources = np.take_along_axis(sources, nearest, -1)
        grid, boxes = np.append(groups, -1)[sources], {}
        if not self.dims:
            return {int(grid): [()]} if grid >= 0 else {}
        order = np.argsort(grid, axis=None)
        found, starts = np.unique(grid.ravel()[order], return_index=True)
        for group, flat in zip(found.tolist(), np.split(order, starts[1:]), strict=False):
            if group >= 0:
                cells = [slice(it.min(), it.max() + 1) for it in np.unravel_index(flat, grid.shape)]
                boxes[group] = [*self._boxes(grid[*cells] == group, [it.start for it in cells])]
        return boxes

    def _cells(self, box: Box) -> tuple[slice, ...]:
        return tuple(slice(at[a], at[b]) for at, (a, b) in zip(self._numbers, box, strict=True))

    def _boxes(self, is_in: NDArray[np.bool_], corner: Sequence[int]) -> Iterator[Box]:
        """Those of some cells, of which the first is `corner`."""
        for cells in _rectangles(np.asarray(is_in)):
            spans = zip(self._edges, corner, cells, strict=True)
            yield tuple((edges[at + a], edges[at + b]) for edges, at, (a, b) in spans)


def _rectangles(is_in: NDArray[np.bool_]) -> Iterator[Box]:
    """Disjoint boxes that hold just the true elements, and are longest along the last axes."""
    if not is_in.any():
        return
    if is_in.all():
        yield tuple((0, length) for length in is_in.shape)
        return
    for _, equal in groupby(range(len(is_in)), lambda row: is_in[row].tobytes()):
        rows = [*equal]
        for inner in _rectangles(is_in[rows[0]]):
            yield ((rows[0], rows[-1] + 1), *inner)
