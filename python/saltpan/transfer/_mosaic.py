"""Reading a box of a variable from the files that give its pieces."""

import contextlib
import resource
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from saltpan._dataset import Dataset, Variable
from saltpan._memory import process_limit_bytes
from saltpan._s3 import Location, S3Path
from saltpan.transfer import _kinds
from saltpan.transfer._chunked import Tile
from saltpan.transfer._coding import Coding
from saltpan.transfer._copying import SourceError, read_tile
from saltpan.transfer._coverage import Box, Piece
from saltpan.transfer._formats import Reader

_HDF5_BYTES, _CLASSIC_BYTES = (800 << 10, 32 << 10), (32 << 10, 4 << 10)
"""The memory that an open file takes, and each of its variables."""


def open_files_bytes() -> int:
    """How much memory each process may spend on keeping files open."""
    return max(32 << 20, process_limit_bytes() // 32)


def open_bytes(path: Location, dataset: Dataset) -> int:
    """About how much one file takes of that."""
    may_be_hdf5 = isinstance(path, S3Path) or _kinds.is_hdf5(path)
    own_bytes, variable_bytes = _HDF5_BYTES if may_be_hdf5 else _CLASSIC_BYTES
    return own_bytes + variable_bytes * len(dataset.variables)


class _Source:
    """An open file, or the stored dataset."""

    def __init__(self, name: object, dataset: Dataset) -> None:
        self.name, self._dataset = name, dataset
        self.variables = {each.path: each for each in dataset.variables}
        self._codings: dict[str, Coding] = {}
        self.memory_bytes = open_bytes(name, dataset) if isinstance(name, Location) else 0

    def coding(self, path: str) -> Coding:
        if path not in self._codings:
            self._codings[path] = Coding.of(self.variables[path], self._dataset)
        return self._codings[path]


class OpenFiles:
    """Sources by their numbers, for any thread. As many as memory allows stay open."""

    def __init__(
        self, reader: Reader, sources: Mapping[int, Location | Dataset], known: Mapping[int, str]
    ) -> None:
        """`known` has the fingerprint that each file had when the import first looked at it."""
        self._known = known
        self._reader, self._sources, self._spare_bytes = reader, sources, open_files_bytes()
        self._most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4
        if any(isinstance(each, S3Path) for each in sources.values()):
            self._most //= 3  # A local copy takes two more descriptors.
        self._kept: dict[int, _Source] = {}
        self._stack, self._lock = contextlib.ExitStack(), threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *raised: Any) -> None:
        self._stack.__exit__(*raised)

    @contextlib.contextmanager
    def open(self, number: int) -> Iterator[_Source]:
        """The first to be opened are kept, since files are read in turn, and then in turn again."""
        with contextlib.ExitStack() as briefly:
            with self._lock:
                if (source := self._kept.get(number)) is None:
                    given = self._sources[number]
                    is_kept = self._spare_bytes > 0 and len(self._kept) < self._most
                    if isinstance(given, Dataset):
                        source = _Source("the stored dataset", given)
                    else:
                        stack = self._stack if is_kept else briefly
                        opening = self._reader.open(given, self._known[number])
                        source = _Source(given, stack.enter_context(opening))
                    if is_kept:
                        self._kept[number] = source
                        self._spare_bytes -= source.memory_bytes
            yield source

    def read(
        self, path: str, dims: Sequence[str], joined: Sequence[str], piece: Piece, box: Box
    ) -> tuple[NDArray[Any], Coding, object]:
        """The raw values in a box that lies inside a piece, their coding, and their file's name.

        Along a dimension that the file's variable lacks, they are repeated.
        """
        shifts = {dim: run.offset - run.start for dim, run in zip(joined, piece.runs, strict=True)}
        with self.open(piece.source) as source:
            changed = SourceError(f"{source.name} has changed; import again")
            if (variable := source.variables.get(path)) is None:
                raise changed
            has = [dim not in shifts or variable.axis(dim) is not None for dim in dims]
            tile = tuple(
                slice(start + shifts.get(dim, 0), stop + shifts.get(dim, 0))
                for dim, (start, stop), is_own in zip(dims, box, has, strict=True)
                if is_own
            )
            raw, coding = read_tile(variable, tile, source.name), source.coding(path)
        if raw.shape != tuple(each.stop - each.start for each in tile):
            raise changed
        if not all(has):
            index = tuple(slice(None) if is_own else None for is_own in has)
            raw = np.broadcast_to(raw[index], shape_of(box))
        return raw, coding, source.name

    def chunks(self, path: str, dims: Sequence[str], number: int) -> list[int] | None:
        """Those of one source's variable, along the dataset's dimensions."""
        with self.open(number) as source:
            variable = source.variables.get(path)
        if not variable or not (chunks := variable.storage.get("chunks")):
            return None
        if len(chunks) == len(dims):
            return [*chunks]
        return [1 if (axis := variable.axis(dim)) is None else chunks[axis] for dim in dims]


@dataclass
class Mosaic:
    """A box of one variable, in the coding that it has in the dataset. It gives tiles of that."""

    files: OpenFiles
    target: Variable
    coding: Coding
    joined: Sequence[str]
    pieces: Sequence[Piece]
    """They are disjoint. What none of them gives is the target's fill value."""
    box: Box
    convert: Callable[[NDArray[Any], object, str, Coding, Coding], NDArray[Any]]

    def __getitem__(self, tile: Any) -> NDArray[Any]:
        target, wanted = self.target, inside(self.box, () if tile is ... else tile)
        dims = target.dims or ("",) * len(wanted)
        axes, values = [dims.index(dim) for dim in self.joined], None
        for piece in self.pieces:
            box = [*wanted]
            for axis, run in zip(axes, piece.runs, strict=True):
                box[axis] = max(run.start, box[axis][0]), min(run.stop, box[axis][1])
            if any(start >= stop for start, stop in box):
                continue
            raw, coding, name = self.files.read(target.path, dims, self.joined, piece, (*box,))
            part = self.convert(raw, name, target.path, coding, self.coding)
            if (*box,) == wanted:
                return part
            values = self._blank(wanted) if values is None else values
            spans = zip(box, wanted, strict=True)
            values[*(slice(start - at, stop - at) for (start, stop), (at, _) in spans)] = part
        return self._blank(wanted) if values is None else values

    def _blank(self, box: Box) -> NDArray[Any]:
        return np.full(shape_of(box), self.target.fill_value, self.target.dtype)


def shape_of(box: Box) -> tuple[int, ...]:
    """Its lengths."""
    return tuple(stop - start for start, stop in box)


def slices_of(box: Box) -> Tile:
    """As an index."""
    return tuple(slice(*span) for span in box)


def inside(box: Box, tile: Tile) -> Box:
    """Where a tile of a box lies in the dataset."""
    return tuple((at + it.start, at + it.stop) for (at, _), it in zip(box, tile, strict=True))
