"""Finding steps that a dataset has already, where no label would show them.

The stored values are the record. Unlike a note of the files, they come through a move, a restore
and an upgrade, and they do not depend on who repeats the append, or on what the files are called.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from saltpan._dataset import Dataset, Variable
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._coding import Coding, InexactError
from saltpan.transfer._copying import tile_shape, tiles
from saltpan.transfer._coverage import Box, Piece
from saltpan.transfer._formats import Reader
from saltpan.transfer._mosaic import OpenFiles, inside, shape_of, slices_of

_COMPARED_ELEMENTS = 1 << 18
_MOST_SERIES = 8
"""In a sparse field each rules out few starts, so after these, whole boxes are compared."""


class _Difference(NamedTuple):
    """An element in which the files' steps differ from some stored ones."""

    path: str
    position: tuple[int, ...]
    """Along the lead dimension, it counts from the first of those steps."""
    given: Any
    box: Box
    """The part of that step which was compared."""
    values: NDArray[Any]
    """What the files give there."""


def check(arrangement: Arrangement, reader: Reader, inputs: Sequence[Path | Dataset]) -> None:
    """Raises `ValueError` if the dataset has all the steps of some file, or ends with its first."""
    stored, lead, dataset = arrangement.stored, arrangement.lead, inputs[0]
    if not (stored and lead and lead in stored.sizes) or arrangement.axes[lead].shows_repeats:
        return
    assert isinstance(dataset, Dataset)
    length, spans = stored.sizes[lead], dict[range, str]()
    for source, runs in zip(arrangement.sources, arrangement.axes[lead].runs, strict=True):
        for run in runs or ():
            spans.setdefault(range(max(run.start, length), run.stop), source.source)
    with OpenFiles(reader, dict(enumerate(inputs))) as files:
        search = _Search(arrangement, lead, dataset, files)
        for steps, name in spans.items():
            if steps and (start := search.find(steps, length)) is not None:
                raise ValueError(
                    f"{stored.source} has values of {name} already, from step {start} on, and "
                    f"no label along {lead!r} says that they are new steps; leave that file out, "
                    f"or to append it once more, pass `--start {length}` or `--allow-repeats`"
                )


class _Search:
    def __init__(
        self, arrangement: Arrangement, lead: str, stored: Dataset, files: OpenFiles
    ) -> None:
        self._arrangement, self._lead, self._stored, self._files = arrangement, lead, stored, files
        self._variables = {it.path: it for it in stored.variables if it.axis(lead) is not None}
        self._series: dict[Any, NDArray[Any]] = {}

    def find(self, steps: range, length: int) -> int | None:
        """A stored step from which on, as far as they go, the values are those given to `steps`.

        Each comparison that fails names an element, and that one's series rules other starts out.
        """
        starts, tries = np.arange(length), 0
        while len(starts):
            try:
                difference = self._difference(steps[: length - starts[0]], int(starts[0]))
            except InexactError:  # The stored encoding cannot hold them, so it does not.
                return None
            if difference is None:
                return int(starts[0])
            path, position, given, box, values = difference
            variable, axis = self._variables[path], self._arrangement.dims[path].index(self._lead)
            if (tries := tries + 1) <= _MOST_SERIES:
                matches = _are_equal(self._read_series(variable, position, axis), given)
            else:
                matches = _steps_with(variable, box, axis, values)
            at = starts + position[axis]
            starts = starts[(at >= length) | matches.take(at, mode="clip")]
        return None

    def _difference(self, steps: range, start: int) -> _Difference | None:
        for path, piece, box in self._parts(steps):
            variable, dims = self._variables[path], self._arrangement.dims[path]
            joined, is_lossy = self._arrangement.cover_of[path].dims, self._arrangement.rules.lossy
            raw, coding, _ = self._files.read(path, dims, joined, piece, box)
            given = coding.convert(raw, Coding.of(variable, self._stored), lossy=path in is_lossy)
            kept = variable.read(slices_of(self._moved(box, dims, start - steps.start)))
            if not (is_equal := _are_equal(kept, given)).all():
                at = np.unravel_index(is_equal.argmin(), is_equal.shape)
                corner = (first for first, _ in self._moved(box, dims, -steps.start))
                position = tuple(first + int(n) for first, n in zip(corner, at, strict=True))
                axis = dims.index(self._lead)
                return _Difference(path, position, given[at], box, given.take([at[axis]], axis))
        return None

    def _parts(self, steps: range) -> Iterator[tuple[str, Piece, Box]]:
        """Small boxes of all that the files give to stored variables at these steps."""
        for path in self._variables:
            cover, dims = self._arrangement.cover_of[path], self._arrangement.dims[path]
            axis = cover.dims.index(self._lead)
            for piece in cover.owned:
                run = piece.runs[axis].clipped(steps.start, steps.stop)
                if run.start >= run.stop:
                    continue
                spans = (*piece.box[:axis], (run.start, run.stop), *piece.box[axis + 1 :])
                shape = shape_of(box := self._arrangement.whole_box(path, spans))
                chunks = self._files.chunks(path, dims, piece.source)
                for tile in tiles(shape, tile_shape(shape, 1, chunks, _COMPARED_ELEMENTS)):
                    yield path, piece, inside(box, tile)

    def _moved(self, box: Box, dims: Sequence[str], steps: int) -> Box:
        shifts = (steps * (dim == self._lead) for dim in dims)
        return tuple((a + shift, b + shift) for (a, b), shift in zip(box, shifts, strict=True))

    def _read_series(self, variable: Variable, position: Sequence[int], axis: int) -> NDArray[Any]:
        """One element's value at every stored step."""
        if (key := (variable.path, *position[:axis], *position[axis + 1 :])) not in self._series:
            index = [slice(at, at + 1) for at in position]
            index[axis] = slice(None)
            self._series[key] = variable.read(tuple(index)).reshape(-1)
        return self._series[key]


def _steps_with(variable: Variable, box: Box, axis: int, values: NDArray[Any]) -> NDArray[np.bool_]:
    """Which stored steps have these values in a box, whose own span of steps does not count."""
    count, found = max(1, _COMPARED_ELEMENTS // values.size), []
    others = tuple(each for each in range(len(box)) if each != axis)
    for start in range(0, variable.shape[axis], count):
        kept = variable.read(slices_of((*box[:axis], (start, start + count), *box[axis + 1 :])))
        found.append(_are_equal(kept, values).all(others))
    return np.concatenate(found)


def _are_equal(one: NDArray[Any], other: Any) -> NDArray[np.bool_]:
    return np.asarray((one == other) | (one != one) & (other != other))
