"""Cutting an import into tasks, each of which is one transaction. No I/O.

A task has some neighbouring files, and writes what they give in as few boxes as it can. So each
file is opened once, and the pool gets whole rows, however narrow the model's tiles are.
"""

import json
import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np

from saltpan._dataset import Dataset, Variable
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._axis import Run
from saltpan.transfer._copying import tile_shape, tiles
from saltpan.transfer._coverage import Box, Cover, Piece
from saltpan.transfer._mosaic import inside, shape_of

_TASK_BYTES = (16 << 20, 128 << 20)
_TASKS = 16
"""Within those bounds, enough to keep a few processes busy until the end."""
_INDEXED_BYTES = 1 << 50
_TASK_FILES = 32
_ROW_FILES = 256
"""A row of narrow tiles stays in one task up to this many."""
_NARROW_BYTES = 256 << 10
_TASK_WRITES = 4096
_BYTES_FOR_AN_OPEN = 4 << 20
"""Each part of a task opens all its files again, which pays only if it copies so much of each."""


class Write(NamedTuple):
    """One range of a task's transaction."""

    path: str
    box: Box
    mosaic: int
    """Which of the task's mosaics gives its values."""


@dataclass
class Task:
    """All that a process needs to know to do one."""

    first: int
    """The number of its first file. Here files are numbered in the order of their places."""
    files: list[tuple[str, str]]
    """The path and the fingerprint of each."""
    mosaics: list[tuple[Sequence[str], list[Piece]]] = field(default_factory=list)
    """Joined dimensions, and the pieces along them."""
    writes: list[Write] = field(default_factory=list)
    in_place: list[str] = field(default_factory=list)
    """The variables whose values are to stay in the files."""
    copied: dict[str, str] = field(default_factory=dict)
    """Once it is done, those of them that could not stay, each with the reason."""

    def encode(self) -> bytes:
        """As it is kept in the pool."""
        fields = [self.first, self.files, self.mosaics, self.writes, self.in_place]
        return json.dumps(fields, separators=(",", ":")).encode()

    @classmethod
    def decode(cls, text: bytes) -> "Task":
        """The inverse of `encode`."""
        first, files, mosaics, writes, in_place = json.loads(text)
        return cls(
            first,
            [(path, fingerprint) for path, fingerprint in files],
            [
                (dims, [Piece(n, tuple(Run(*run) for run in runs)) for n, runs in pieces])
                for dims, pieces in mosaics
            ],
            [Write(path, tuple((a, b) for a, b in box), n) for path, box, n in writes],
            in_place,
        )


class _Place(NamedTuple):
    """That of a file, by its largest variable. Files sort in the order of the dataset's bytes."""

    cover: int
    starts: tuple[int, ...]
    is_narrow: bool
    source: int

    @property
    def row(self) -> Any:
        """Equal for the files that must be written together to make long runs."""
        return (self.cover, self.starts[:-1]) if self.is_narrow else self.source


def cut(arrangement: Arrangement, layout: Dataset, in_place: Collection[str] = ()) -> list[Task]:
    """Tasks that write all that the files give of the variables in `layout`.

    Those that are to stay `in_place` are only indexed, so a task may have any amount of them.
    """
    variables = {each.path: each for each in layout.variables if each.nbytes}
    covers = [
        (cover, own)
        for cover in arrangement.covers
        if (own := [variables[path] for path in cover.paths if path in variables])
    ]
    places, sizes = _measure(arrangement, covers)
    task_bytes = _INDEXED_BYTES if in_place else _task_bytes(sum(sizes.values()))
    tasks: list[Task] = []
    groups, numbers = np.full(len(arrangement.sources), -1, np.int32), dict[int, int]()
    for files in _neighbours(places, sizes, task_bytes):
        groups[files] = len(tasks)
        sources = (arrangement.sources[each] for each in files)
        tasks.append(Task(len(numbers), [(it.source, it.fingerprint) for it in sources]))
        numbers.update((each, at) for at, each in enumerate(files, len(numbers)))
    for task in tasks:
        task.in_place = sorted(in_place)
    for cover, own in covers:
        pieces = defaultdict(list)
        for piece in (each for each in cover.owned if each.source in numbers):
            pieces[groups[piece.source]].append(piece._replace(source=numbers[piece.source]))
        is_of_rows = len(cover.dims) > 1 and cover.dims[-1] == arrangement.dims[own[0].path][-1]
        for group, boxes in cover.boxes_by_group(groups, fills_rows=is_of_rows).items():
            task = tasks[group]
            task.writes += [
                Write(each.path, arrangement.whole_box(each.path, box), len(task.mosaics))
                for each in own
                for box in boxes
            ]
            task.mosaics.append((cover.dims, pieces[group]))
    return [part for task in tasks for part in _parts(task, variables, task_bytes)]


def joined(tasks: Sequence[Task], path: str, box: Box) -> Task | None:
    """One task that writes a box of a variable from what these give of it, if they give any."""
    files = {number: file for it in tasks for number, file in enumerate(it.files, it.first)}
    mosaics = [it.mosaics[w.mosaic] for it in tasks for w in it.writes if w.path == path]
    pieces = [*dict.fromkeys(piece for _, own in mosaics for piece in own)]
    names = [files[number] for number in range(len(files))]
    return (
        Task(0, names, [(mosaics[0][0], pieces)], [Write(path, box, 0)], [path]) if pieces else None
    )


def write_bytes(write: Write, variable: Variable) -> int:
    """The size of its box."""
    return math.prod(shape_of(write.box)) * variable.dtype.itemsize


def most_files(total_bytes: int, file_bytes: int, *, has_rows: bool) -> int:
    """About how many files of one size a task may have."""
    return _ROW_FILES if has_rows else min(_TASK_FILES, _task_bytes(total_bytes) // file_bytes)


def _task_bytes(total_bytes: int) -> int:
    return int(np.clip(total_bytes / _TASKS, *_TASK_BYTES))


def _measure(
    arrangement: Arrangement, covers: Sequence[tuple[Cover, list[Variable]]]
) -> tuple[list[_Place], dict[int, int]]:
    """The place of each file that gives something, in order, and how many bytes it gives."""
    best: dict[int, tuple[tuple[int, int], _Place]] = {}
    sizes: defaultdict[int, int] = defaultdict(int)
    for number, (cover, own) in enumerate(covers):
        cells = math.prod(arrangement.axes[dim].length for dim in cover.dims)
        cell_bytes = sum(each.nbytes for each in own) // cells
        largest = max(own, key=lambda each: each.nbytes)
        last = largest.axis(cover.dims[-1]) or 0 if cover.dims else 0
        step_bytes = math.prod(largest.shape[last + 1 :]) * largest.dtype.itemsize
        for piece in (it for it in cover.owned if not arrangement.sources[it.source].is_stored):
            shape = shape_of(piece.box)
            sizes[piece.source] += math.prod(shape) * cell_bytes
            weight = len(shape), cell_bytes
            if piece.source not in best or weight > best[piece.source][0]:
                is_narrow = len(shape) > 1 and shape[-1] * step_bytes < _NARROW_BYTES
                starts = tuple(run.start for run in piece.runs)
                best[piece.source] = weight, _Place(number, starts, is_narrow, piece.source)
    return sorted(place for _, place in best.values()), sizes


def _neighbours(
    places: Sequence[_Place], sizes: dict[int, int], task_bytes: int
) -> Iterator[list[int]]:
    files: list[int] = []
    for _, together in groupby(places, lambda place: place.row):
        row = [place.source for place in together]
        for part in (row[at : at + _ROW_FILES] for at in range(0, len(row), _ROW_FILES)):
            is_full = sum(sizes[each] for each in files) >= task_bytes
            if files and (is_full or len(files) + len(part) > _TASK_FILES):
                yield files
                files = []
            files += part
    if files:
        yield files


def _parts(task: Task, variables: dict[str, Variable], task_bytes: int) -> Iterator[Task]:
    """Large files are shared by several tasks, so that more processes can work on them."""
    total = sum(write_bytes(each, variables[each.path]) for each in task.writes)
    most = max(task_bytes, min(len(task.files) * _BYTES_FOR_AN_OPEN, 4 * _TASK_BYTES[1]))
    if total <= 2 * most and len(task.writes) <= _TASK_WRITES:
        yield task
        return
    writes: list[Write] = []
    size = 0
    for write in task.writes:
        variable, shape = variables[write.path], shape_of(write.box)
        chunks = variable.storage.get("chunks")
        for tile in tiles(shape, tile_shape(shape, variable.dtype.itemsize, chunks, most)):
            part = write._replace(box=inside(write.box, tile))
            added = write_bytes(part, variable)
            if writes and (size + added > most * 3 // 2 or len(writes) == _TASK_WRITES):
                yield replace(task, writes=writes)
                writes, size = [], 0
            writes.append(part)
            size += added
    yield replace(task, writes=writes)
