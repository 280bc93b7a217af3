"""What the index of one file's variable says, whatever the file's format."""

import math
import os
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from saltpan.transfer._copying import tile_shape

Codec = str | tuple[str, int]
"""A variant of `Codec` in crates/saltpan-proto/src/external.rs, with its number if it has one."""
Numbers = tuple[int, ...]

_RAW_CHUNK_BYTES = 1 << 20
_TICK_NS, _COARSE_TICK_NS = 20_000_000, 2_000_000_000
"""The longest steps of a file system's clock, with fractions of a second and without."""


class UnfitError(Exception):
    """A variable cannot be read in place. The message says why."""


class File(NamedTuple):
    """A path with no link in it, and the file's fingerprint."""

    path: str
    inode: int
    size: int
    mtime_ns: int
    ctime_ns: int

    @classmethod
    def at(cls, path: str, stat: os.stat_result | None = None) -> "File":
        """Take it before the file is indexed.

        A second change within one tick of the clock would leave it the same, so this waits until
        the tick of the last change is over.
        """
        stat = stat or os.stat(path)
        try:
            path.encode()
        except UnicodeError:
            raise UnfitError(f"the path {path!r} is not UTF-8") from None
        tick_ns = _TICK_NS if stat.st_ctime_ns % 10**9 else _COARSE_TICK_NS
        if -tick_ns < (age_ns := time.time_ns() - stat.st_ctime_ns) < tick_ns:
            time.sleep((tick_ns - age_ns) / 1e9)
        return cls(path, stat.st_ino, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns)


class Object(NamedTuple):
    """The URL of one on S3, and its fingerprint."""

    path: str
    etag: str
    size: int


class Stored(NamedTuple):
    """Where a chunk is, and how it is decoded."""

    file: File | Object
    offset: int
    size: int
    shape: Numbers
    codecs: tuple[Codec, ...]


class Grid(NamedTuple):
    """A variable's chunks."""

    shape: Numbers
    find: Callable[[Numbers], Stored | None]
    """Gives a chunk by its number along each axis, unless it has not been written."""


def swap(dtype: np.dtype[Any], *, is_big_endian: bool) -> tuple[Codec, ...]:
    """The codec, if any, that turns a file's byte order into that of `dtype`."""
    word = dtype.itemsize // 2 if dtype.kind == "c" else dtype.itemsize
    is_same = (dtype.str[0] == ">") == is_big_endian
    return () if is_same or dtype.str[0] == "|" else (("Swap", word),)


def raw_grid(
    file: File | Object,
    start: int,
    shape: Sequence[int],
    item_bytes: int,
    codecs: tuple[Codec, ...],
    record_bytes: int | None = None,
) -> Grid:
    """Chunks for values that just follow each other, or do so within each record."""
    steps = [math.prod(shape[axis + 1 :]) * item_bytes for axis in range(len(shape))]
    chunk = tile_shape(shape, item_bytes, None, _RAW_CHUNK_BYTES)
    if record_bytes is not None and record_bytes != steps[0]:
        steps[0], chunk = record_bytes, (1, *chunk[1:])

    def find(numbers: Numbers) -> Stored:
        corner = [number * length for number, length in zip(numbers, chunk, strict=True)]
        own = tuple(min(n, end - at) for n, end, at in zip(chunk, shape, corner, strict=True))
        offset = start + sum(at * step for at, step in zip(corner, steps, strict=True))
        return Stored(file, offset, math.prod(own) * item_bytes, own, codecs)

    return Grid(chunk, find)
