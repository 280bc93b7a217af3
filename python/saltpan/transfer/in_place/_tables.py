"""Cutting a box of a variable into tables of chunks, and giving those to the node.

A table is a `ChunkTable` of crates/saltpan-proto/src/external.rs. It has a *slab* of the box: a box
of its own whose elements follow each other in C order.
"""

import itertools
import json
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from importlib import import_module
from typing import Any

import numpy as np

from saltpan._s3 import Location
from saltpan.transfer._copying import OpenRange, SourceError, read_tile
from saltpan.transfer._coverage import Box, Piece
from saltpan.transfer._mosaic import Mosaic, shape_of
from saltpan.transfer.in_place._chunks import Codec, File, Grid, Numbers, Object, Stored, UnfitError

_SLAB_BYTES = 1 << 30
_USUAL_CHUNKS, _MOST_CHUNKS = 1024, 16_384
"""A slab is cut to have so few. Where every row crosses all its chunks, it may have more."""
_SAMPLE_BYTES = 4096

_Spans = list[tuple[int, int, int]]
"""For each axis: a part's start in the slab, its length, and its start in its chunk."""


@dataclass
class _Part:
    """What one file gives of the box."""

    mosaic: Mosaic
    source: int
    box: Box
    shifts: list[int]
    """Added to an index in the dataset, each gives that in the file."""
    has: list[bool]
    """Whether the file's variable has each axis. Along the others it is repeated."""
    grid: Grid

    @cached_property
    def chunk(self) -> Numbers:
        return self._widened(self.grid.shape)

    def count(self, slab: Box) -> int:
        return math.prod(map(len, self._numbers(slab)))

    def chunks(self, slab: Box) -> Iterator[tuple[_Spans, Stored | bytes]]:
        """Those that meet a slab. One that has not been written is its element."""
        axes = []
        for axis, numbers in enumerate(self._numbers(slab)):
            (start, stop), length = _common(self.box, slab)[axis], self.chunk[axis]
            edges = [(n, n * length - self.shifts[axis]) for n in numbers]
            cuts = [(n, at, max(at, start), min(at + length, stop)) for n, at in edges]
            axes.append([(n, (a - slab[axis][0], b - a, a - at)) for n, at, a, b in cuts])
        fill = None
        for picked in itertools.product(*axes):
            own = tuple(it[0] for it in itertools.compress(picked, self.has))
            if (found := self.grid.find(own)) and not all(self.has):
                found = found._replace(shape=self._widened(found.shape))
            fill = fill or (None if found else self._element_at(own))
            yield [it[1] for it in picked], found or fill or b""

    def _numbers(self, slab: Box) -> list[range]:
        spans = zip(_common(self.box, slab), self.shifts, self.chunk, strict=True)
        return [range((a + by) // n, (b + by - 1) // n + 1) for (a, b), by, n in spans]

    def _widened(self, shape: Numbers) -> Numbers:
        lengths = iter(shape)
        return tuple(next(lengths) if has else 1 for has in self.has)

    def _element_at(self, numbers: Numbers) -> bytes:
        """The library knows best what an unwritten chunk holds."""
        corner = [number * n for number, n in zip(numbers, self.grid.shape, strict=True)]
        with self.mosaic.files.open(self.source) as source:
            variable = source.variables[self.mosaic.target.path]
            value = read_tile(variable, tuple(slice(at, at + 1) for at in corner), source.name)
        return value.astype(self.mosaic.target.dtype).tobytes()


def write(mosaic: Mosaic, target: OpenRange, memory_bytes: int) -> None:
    """Point a range at the chunks that give a mosaic's box. After `UnfitError`, copy all of it."""
    item_bytes = mosaic.target.dtype.itemsize
    grids: dict[int, Grid] = {}
    parts = [it for piece in mosaic.pieces if (it := _part(mosaic, piece, grids))]
    for part in parts:
        if math.prod(part.chunk) * item_bytes > min(memory_bytes // 8, 1 << 30):
            raise UnfitError("a chunk of it is over 1 GiB, or an eighth of the node's memory")
    start, sampled = 0, set[tuple[Codec, ...]]()
    for slab, meeting in _slabs(mosaic.box, parts, item_bytes):
        chunks = [each for part in meeting for each in part.chunks(slab)]
        chunks += _gaps(mosaic, slab, meeting)
        table, sample = _table(slab, item_bytes, chunks), _sample(mosaic, slab, chunks, sampled)
        try:
            target.point_at(table, start, sample)
        except ValueError as error:
            if getattr(error, "reason", None) != "not_in_place":
                raise
            raise UnfitError(str(error)) from None
        start += math.prod(shape_of(slab)) * item_bytes


def _part(mosaic: Mosaic, piece: Piece, grids: dict[int, Grid]) -> _Part | None:
    path, dims = mosaic.target.path, mosaic.target.dims or ("",) * len(mosaic.box)
    runs = dict(zip(mosaic.joined, piece.runs, strict=True))
    own = [
        (runs[d].start, runs[d].stop) if d in runs else it
        for d, it in zip(dims, mosaic.box, strict=True)
    ]
    if _is_empty(box := _common(tuple(own), mosaic.box)):
        return None
    shifts = [runs[dim].offset - runs[dim].start if dim in runs else 0 for dim in dims]
    with mosaic.files.open(piece.source) as source:
        changed = SourceError(f"{source.name} has changed; import again")
        if (variable := source.variables.get(path)) is None or source.coding(path) != mosaic.coding:
            raise changed
        has = [dim not in runs or variable.axis(dim) is not None for dim in dims]
        ends = [stop + by for (_, stop), by, it in zip(box, shifts, has, strict=True) if it]
        if len(ends) != len(variable.shape) or any(map(int.__gt__, map(int, ends), variable.shape)):
            raise changed
        if piece.source not in grids:
            assert isinstance(source.name, Location)
            indexer = "_zarr" if "zarr_format" in variable.storage else "_netcdf"
            try:
                grids[piece.source] = import_module(f"{__package__}.{indexer}").grid(
                    source.name, variable
                )
            except UnfitError as why:
                raise UnfitError(f"in {source.name}, {why}") from None
    return _Part(mosaic, piece.source, box, shifts, has, grids[piece.source])


def _slabs(slab: Box, parts: Sequence[_Part], item_bytes: int) -> Iterator[tuple[Box, list[_Part]]]:
    """Halves it until each half is small enough. Gives them in order, with the parts they meet."""
    parts, shape = [it for it in parts if not _is_empty(_common(it.box, slab))], shape_of(slab)
    count, is_short = (
        sum(it.count(slab) for it in parts),
        math.prod(shape) * item_bytes <= _SLAB_BYTES,
    )
    if is_short and count <= _USUAL_CHUNKS:
        yield slab, parts
        return
    axis = next((axis for axis, length in enumerate(shape) if length > 1), 0)
    (start, stop), middle = slab[axis], sum(slab[axis]) // 2
    # To cut through chunks would list them in both halves.
    edges = {edge for it in parts for edge in it.box[axis]}
    for it in (it for it in parts if it.box[axis][0] <= middle < it.box[axis][1]):
        before = middle - (middle + it.shifts[axis]) % it.chunk[axis]
        edges |= {before, before + it.chunk[axis]}
    inner = [edge for edge in edges if start < edge < stop]
    if not inner and count > _MOST_CHUNKS:
        raise UnfitError(f"each step of it lies in over {_MOST_CHUNKS} chunks")
    if not inner and is_short:
        yield slab, parts
        return
    cut = min(inner, key=lambda edge: abs(edge - middle), default=middle)
    for half in ((start, cut), (cut, stop)):
        yield from _slabs((*slab[:axis], half, *slab[axis + 1 :]), parts, item_bytes)


def _gaps(mosaic: Mosaic, slab: Box, parts: Sequence[_Part]) -> list[tuple[_Spans, Stored | bytes]]:
    """What no file gives holds the array's fill value."""
    given = [_common(it.box, slab) for it in parts]
    if sum(math.prod(shape_of(it)) for it in given) == math.prod(shape_of(slab)):
        return []
    gaps, target = [slab], mosaic.target
    for box in given:
        gaps = [rest for gap in gaps for rest in _without(gap, box)]
    fill = np.full((), 0 if target.fill_value is None else target.fill_value, target.dtype)
    spans = (
        [(a - at, b - a, 0) for (a, b), (at, _) in zip(gap, slab, strict=True)] for gap in gaps
    )
    return [(each, fill.tobytes()) for each in spans]


def _without(box: Box, other: Box) -> Iterator[Box]:
    if _is_empty(common := _common(box, other)):
        yield box
        return
    for axis, ((start, stop), (first, end)) in enumerate(zip(box, common, strict=True)):
        for rest in ((start, first), (end, stop)):
            if rest[0] < rest[1]:
                yield (*common[:axis], rest, *box[axis + 1 :])


def _common(one: Box, other: Box) -> Box:
    return tuple((max(a, c), min(b, d)) for (a, b), (c, d) in zip(one, other, strict=True))


def _is_empty(box: Box) -> bool:
    return any(start >= stop for start, stop in box)


def _table(slab: Box, item_bytes: int, chunks: Sequence[tuple[_Spans, Stored | bytes]]) -> str:
    files: dict[File | Object, int] = {}
    formats: dict[tuple[Numbers, tuple[Codec, ...]], int] = {}

    def content(it: Stored | bytes) -> dict[str, Any]:
        if isinstance(it, bytes):
            return {"Fill": [*it]}
        file = files.setdefault(it.file, len(files))
        format = formats.setdefault((it.shape, it.codecs), len(formats))
        return {"Stored": {"file": file, "offset": it.offset, "len": it.size, "format": format}}

    table: dict[str, Any] = {"shape": shape_of(slab), "item_bytes": item_bytes}
    table["chunks"] = [{"spans": spans, "content": content(it)} for spans, it in chunks]
    table["files"] = [*map(_named, files)]
    table["formats"] = [
        {"shape": shape, "codecs": [it if isinstance(it, str) else dict([it]) for it in codecs]}
        for shape, codecs in formats
    ]
    return json.dumps(table, default=int)


def _named(file: File | Object) -> dict[str, Any]:
    if isinstance(file, Object) and not file.etag.removeprefix("W/").strip('" '):
        raise UnfitError(f"its server gives {file.path!r} no ETag, so a change would not show")
    facts, kind = file._asdict(), "Stat" if isinstance(file, File) else "ETag"
    return {"path": facts.pop("path"), "fingerprint": {kind: facts}}


def _sample(
    mosaic: Mosaic,
    slab: Box,
    chunks: Sequence[tuple[_Spans, Stored | bytes]],
    sampled: set[tuple[Codec, ...]],
) -> tuple[int, bytes] | None:
    """A row from the middle of a chunk whose codecs the node has not been tried on."""
    new = [(at, it) for at, it in chunks if isinstance(it, Stored) and it.codecs not in sampled]
    if not new:
        return None
    (*outer, (first, length, _)), stored = new[len(new) // 2]
    sampled.add(stored.codecs)
    dtype = mosaic.target.dtype
    count = min(length, _SAMPLE_BYTES // dtype.itemsize)
    corner = [*(start + n // 2 for start, n, _ in outer), first + (length - count) // 2]
    starts = [at + a - b for at, (a, _), (b, _) in zip(corner, slab, mosaic.box, strict=True)]
    tile = (*(slice(at, at + 1) for at in starts[:-1]), slice(starts[-1], starts[-1] + count))
    offset = int(np.ravel_multi_index(corner, shape_of(slab))) * dtype.itemsize
    return offset, np.asarray(mosaic[tile]).astype(dtype).tobytes()
