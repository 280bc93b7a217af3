"""One array of a backup as a `.npy` file: writing it, checksumming it and loading it."""

import hashlib
import math
import os
import stat
import tempfile
import zlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, BinaryIO, cast

import numpy as np
from numpy.lib import format as npy

from saltpan._crew import Crew, Work, write_span
from saltpan._encoding import has_descr
from saltpan._indexing import Tiling, slabs
from saltpan._s3 import MOST_PARTS, Location, NewPrefix, Ranged, S3Path
from saltpan.array import Array

_SLAB_BYTES = 4 << 20
"""A backup's checksums depend on this."""
_LEAST_TASK_SLABS, _MOST_TASKS = 4, 1 << 16

Slab = tuple[slice, ...]


class NoFileError(OSError):
    """The file system cannot hold an array."""


@dataclass(frozen=True)
class Stored:
    """Where an array's bytes are in a backup."""

    file: str
    offset: int
    checksum: str
    changed: tuple[int, int] | None = None
    """The version and the date of the array's last change before it was saved."""
    keys: dict[str, Any] | None = None
    """See `_receipt_files`."""


def save(array: Array, path: Path, crew: Crew) -> Stored:
    """Write a snapshot's array. Zeros stay holes in the file."""
    offset = _make_file(array, path)
    return Stored(
        path.name, offset, _File(array, path.absolute(), offset).each_slab(_save_slab, crew)
    )


def send(array: Array, path: Path, crew: Crew, prefix: NewPrefix) -> Stored:
    """Upload what `save` would write, in parts. Each is built beside `path`, and then removed."""
    offset, item_bytes = _make_file(array, path), array.dtype.itemsize
    header = _frame(path, offset)[0]
    path.unlink()
    tiling = Tiling.of_slabs(array.shape, item_bytes, _SLAB_BYTES)
    # Two slabs in a row have over `_SLAB_BYTES`, so every part is as large as S3 demands.
    run = max(_LEAST_TASK_SLABS, math.ceil(tiling.count / MOST_PARTS))
    starts = [_start(tiling[at], array.shape, item_bytes) for at in range(run, tiling.count, run)]
    edges = [0, *(offset + start for start in starts), offset + array.nbytes]
    with prefix.uploading(path.name, len(edges) - 1) as upload:

        def send_part(number: int) -> bytes:
            with tempfile.NamedTemporaryFile(dir=path.parent) as part:
                part.write(b"" if number else header)
                part.truncate(edges[number + 1] - edges[number])
                file = _File(array, Path(part.name), offset - edges[number])
                crcs = file.visit_run(_save_slab, tiling, run, number)
                with open(part.name, "rb") as written:
                    upload.send(number, written)
            return crcs

        crcs = crew.run(Work(send_part, range(len(edges) - 1), crew.jobs))
    return Stored(path.name, offset, hashlib.sha256(b"".join(crcs)).hexdigest())


def _make_file(array: Array, path: Path) -> int:
    """A header, and a hole for the values. Returns where that starts."""
    dtype = array.dtype if has_descr(array.dtype) else np.dtype((np.void, array.dtype.itemsize))
    try:
        return int(npy.open_memmap(path, "w+", dtype, array.shape).offset)
    except (ArithmeticError, OSError) as error:
        raise NoFileError(f"cannot make a file for {array!r} ({error})") from None


def is_sound(path: Path, stored: Stored, array: Array, crew: Crew) -> bool:
    """Whether a file has the header and the size that `save` would give it, and its checksum."""
    model = path.with_suffix(".model")
    try:
        offset = _make_file(array, model)
        is_alike = offset == stored.offset and _frame(path, offset) == _frame(model, offset)
    finally:
        model.unlink(missing_ok=True)
    file = _File(array, path.absolute(), offset)
    return is_alike and file.each_slab(_check_slab, crew) == stored.checksum


def _frame(path: Path, offset: int) -> tuple[bytes, int]:
    with open(path, "rb") as file:
        return file.read(offset), file.seek(0, os.SEEK_END)


@dataclass(frozen=True)
class _File:
    array: Array
    path: Path
    offset: int

    def each_slab(self, visit: Callable[["_File", Slab, int], int], crew: Crew) -> str:
        """Have a crew call `visit` with each slab and its place, and digest the CRCs it returns."""
        tiling = Tiling.of_slabs(self.array.shape, self.array.dtype.itemsize, _SLAB_BYTES)
        run = max(_LEAST_TASK_SLABS, math.ceil(tiling.count / _MOST_TASKS))
        task = partial(self.visit_run, visit, tiling, run)
        crcs = crew.run(Work(task, range(math.ceil(tiling.count / run)), crew.jobs))
        return hashlib.sha256(b"".join(crcs)).hexdigest()

    def visit_run(
        self, visit: Callable[["_File", Slab, int], int], tiling: Tiling, run: int, task: int
    ) -> bytes:
        shape, item_bytes = self.array.shape, self.array.dtype.itemsize
        own = (tiling[number] for number in range(tiling.count)[task * run :][:run])
        crcs = [visit(self, it, self.offset + _start(it, shape, item_bytes)) for it in own]
        return np.array(crcs, "<u4").tobytes()


def _save_slab(file: _File, slab: Slab, start: int) -> int:
    data = file.array[(*slab, ...)].reshape(-1).view("u1")
    if data[:64].any() or data.any():
        write_span(file.path, start, data.data)
    return zlib.crc32(data.data)


def _check_slab(file: _File, slab: Slab, start: int) -> int:
    size = math.prod(part.stop - part.start for part in slab) * file.array.dtype.itemsize
    with open(file.path, "rb") as opened:
        opened.seek(start)
        return zlib.crc32(opened.read(size))


def _start(slab: Slab, shape: Sequence[int], item_bytes: int) -> int:
    return item_bytes * sum(it.start * math.prod(shape[n + 1 :]) for n, it in enumerate(slab))


def load(array: Array, shape: Sequence[int], file: BinaryIO, offset: int, jobs: int) -> str:
    """Fill an empty array of this shape, and return the checksum of what was read."""
    item_bytes = array.dtype.itemsize
    fill = array._fill.ljust(item_bytes, b"\0")

    def load_slab(slab: Slab, start: int) -> int:
        part = [each.stop - each.start for each in slab] + [*shape[len(slab) :]]
        size = math.prod(part) * item_bytes
        data = _read_at(file, offset + start, size)
        if len(data) == size and data != fill * math.prod(part):
            array[(*slab, ...)] = np.frombuffer(data, array.dtype).reshape(part)
        return zlib.crc32(data)

    return _checksum(shape, item_bytes, load_slab, jobs)


def _read_at(file: BinaryIO, start: int, size: int) -> bytes:
    if isinstance(file, Ranged):
        return file.read_span(start, start + size)
    return os.pread(file.fileno(), size, start)


def checksum_of(array: Array, shape: Sequence[int]) -> str:
    """What `save` would record for an array's first rows."""

    def crc(slab: Slab, _start: int) -> int:
        return zlib.crc32(array[(*slab, ...)].tobytes())

    return _checksum(shape, array.dtype.itemsize, crc, 1)


def has_other_rows(array: Array, shape: tuple[int, ...], file: BinaryIO, offset: int) -> bool:
    """Whether an array's first rows differ from a file's."""
    file.seek(offset)
    parts = (array[part].tobytes() for part in slabs(shape, array.dtype.itemsize, _SLAB_BYTES))
    return any(part != file.read(len(part)) for part in parts)


def open_file(folder: Location, name: str, author: int) -> BinaryIO:
    """A file that a manifest names. It must lie beside it, and be its author's."""
    if "/" not in name:
        if isinstance(folder, S3Path):
            return cast(BinaryIO, (folder / name).open())
        file = open(folder / name, "rb", opener=_without_waiting)  # noqa: SIM115
        found = os.fstat(file.fileno())
        if stat.S_ISREG(found.st_mode) and (author == os.geteuid() or found.st_uid == author):
            return file
        file.close()
    raise OSError(f"{name!r} is not one of the files of the backup {str(folder)!r}")


def _without_waiting(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_NONBLOCK)


def _checksum(
    shape: Sequence[int], item_bytes: int, copy: Callable[[Slab, int], int], jobs: int
) -> str:
    """Call `copy` with each slab and its offset, in threads, and digest the CRCs it returns."""
    digest = hashlib.sha256()

    def run(slab: Slab) -> int:
        return copy(slab, _start(slab, shape, item_bytes))

    rest = slabs(tuple(shape), item_bytes, _SLAB_BYTES)
    with ThreadPoolExecutor(jobs) as threads:
        while crcs := list(threads.map(run, islice(rest, 64 * jobs))):
            digest.update(np.array(crcs, "<u4").tobytes())
    return digest.hexdigest()
