"""One array of a backup as a `.npy` file: writing it, checksumming it and loading it."""

import hashlib
import math
import os
import stat
import zlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numpy.lib import format as npy

from saltpan._encoding import has_descr
from saltpan._indexing import slabs
from saltpan.array import Array

_SLAB_BYTES = 4 << 20
"""A backup's checksums depend on this."""

Slab = tuple[slice, ...]


class NoFileError(OSError):
    """The file system cannot hold an array."""


@dataclass(frozen=True)
class Stored:
    """Where an array's bytes are in a backup."""

    file: str
    offset: int
    checksum: str


def save(array: Array, path: Path, jobs: int) -> Stored:
    """Write a snapshot's array. Zeros stay holes in the file."""
    dtype = array.dtype if has_descr(array.dtype) else np.dtype((np.void, array.dtype.itemsize))
    try:
        offset = npy.open_memmap(path, "w+", dtype, array.shape).offset
    except (ArithmeticError, OSError) as error:
        raise NoFileError(f"cannot make a file for {array!r} ({error})") from None

    def save_slab(slab: Slab, start: int) -> int:
        data = array[(*slab, ...)].reshape(-1).view("u1")
        done = 0 if data.any() else len(data)
        while done < len(data):
            done += os.pwrite(file.fileno(), data[done:].data, offset + start + done)
        return zlib.crc32(data.data)

    with open(path, "r+b") as file:
        checksum = _checksum(array.shape, array.dtype.itemsize, save_slab, jobs)
    return Stored(path.name, offset, checksum)


def load(array: Array, shape: Sequence[int], file: BinaryIO, offset: int, jobs: int) -> str:
    """Fill an empty array of this shape, and return the checksum of what was read."""
    item_bytes = array.dtype.itemsize
    fill = array._fill.ljust(item_bytes, b"\0")

    def load_slab(slab: Slab, start: int) -> int:
        part = [each.stop - each.start for each in slab] + [*shape[len(slab) :]]
        size = math.prod(part) * item_bytes
        data = os.pread(file.fileno(), size, offset + start)
        if len(data) == size and data != fill * math.prod(part):
            array[(*slab, ...)] = np.frombuffer(data, array.dtype).reshape(part)
        return zlib.crc32(data)

    return _checksum(shape, item_bytes, load_slab, jobs)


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


def open_file(folder: Path, name: str, author: int) -> BinaryIO:
    """A file that a manifest names. It must lie beside it, and be its author's."""
    if "/" not in name:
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
    strides = [math.prod(shape[axis + 1 :]) * item_bytes for axis in range(len(shape))]

    def run(slab: Slab) -> int:
        return copy(slab, sum(part.start * n for part, n in zip(slab, strides, strict=False)))

    rest = slabs(tuple(shape), item_bytes, _SLAB_BYTES)
    with ThreadPoolExecutor(jobs) as threads:
        while crcs := list(threads.map(run, islice(rest, 64 * jobs))):
            digest.update(np.array(crcs, "<u4").tobytes())
    return digest.hexdigest()
