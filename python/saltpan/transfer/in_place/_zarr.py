"""The chunks of an array in a Zarr store, of format 2 or 3."""

import math
import os
import posixpath
import stat
from collections.abc import Mapping, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any

import numcodecs  # type: ignore[import-untyped]
import numpy as np
from numpy.typing import NDArray

from saltpan._dataset import Variable
from saltpan._s3 import Location, S3Error, S3Path
from saltpan.transfer._checked_zarr import FRAME_CHECK
from saltpan.transfer._copying import SourceError
from saltpan.transfer.in_place._chunks import (
    Codec,
    File,
    Grid,
    Numbers,
    Object,
    Stored,
    UnfitError,
    swap,
)

_CODECS = {"zlib": "Zlib", "gzip": "Gzip", "zstd": "Zstd", "blosc": "Blosc", "crc32c": "Crc32c"}
_UNWRITTEN = 2**64 - 1
_OPEN_SHARDS = 64

Steps = Sequence[Mapping[str, Any]]
"""Codecs as format 3 has them, in the order of writing."""


def grid(path: Location, variable: Variable) -> Grid:
    """That of a variable of an open store."""
    array, dtype = variable.data.source, variable.dtype
    if dtype.kind not in "biufcmM":
        raise UnfitError("it holds strings or records")
    metadata = array.metadata.to_dict()
    files = _Objects(array) if isinstance(path, S3Path) else _Files(path, array)
    steps = metadata["codecs"] if array.metadata.zarr_format == 3 else _steps_of_2(array)
    if [it["name"] for it in steps] == ["sharding_indexed"]:
        return _sharded(array.shards, steps[0]["configuration"], dtype, files)
    shape, codecs = tuple(array.chunks), _codecs(steps, dtype)

    def find(numbers: Numbers) -> Stored | None:
        file = files.of(numbers)
        return file and Stored(file, 0, file.size, shape, codecs)

    return Grid(shape, find)


class _Files:
    """Those of an array's chunks or shards, in a folder."""

    def __init__(self, path: Path, array: Any) -> None:
        self._path, self._array, self._real_folder = path, array, lru_cache(1024)(os.path.realpath)

    def of(self, numbers: Numbers) -> File | None:
        key = self._array.metadata.encode_chunk_key(numbers)
        folder, name = os.path.split(os.path.join(self._path, self._array.path, key))
        try:
            found = os.lstat(real := os.path.join(self._real_folder(folder), name))
        except FileNotFoundError:
            return None
        if stat.S_ISLNK(found.st_mode):
            found = os.stat(real := os.path.realpath(real))
        if not (stat.S_ISREG(found.st_mode) and found.st_size):
            raise UnfitError(f"{real!r} is empty, or no plain file")
        return File.at(real, found)

    def read(self, file: File | Object, start: int, size: int) -> bytes:
        with open(file.path, "rb") as opened:
            opened.seek(start)
            return opened.read(size)


class _Objects:
    """Those on S3, as the store's listing has them."""

    def __init__(self, array: Any) -> None:
        self._array, self._store = array, array.store.inner

    def of(self, numbers: Numbers) -> Object | None:
        key = posixpath.join(self._array.path, self._array.metadata.encode_chunk_key(numbers))
        found: Object | None = self._store.object(key)
        if found and not found.size:
            raise UnfitError(f"{found.path!r} is empty")
        return found

    def read(self, file: File | Object, start: int, size: int) -> bytes:
        key = file.path.removeprefix(f"{self._store.path}/")
        return bytes(self._store.read(key, max(0, start), start + size))


def _steps_of_2(array: Any) -> Steps:
    metadata = array.metadata
    if metadata.order != "C" and array.ndim > 1:
        raise UnfitError("its chunks are in Fortran's order")
    endian = "big" if array.dtype.str[0] == ">" else "little"
    configs = [it.get_config() for it in (*(metadata.filters or ()), metadata.compressor) if it]
    others = [{"name": f"numcodecs.{it['id']}", "configuration": it} for it in configs]
    return [{"name": "bytes", "configuration": {"endian": endian}}, *others]


def _codecs(steps: Steps, dtype: np.dtype[Any]) -> tuple[Codec, ...]:
    """In the order of decoding."""
    codecs: list[Codec] = []
    for step in reversed(steps):
        name, options = step["name"].removeprefix("numcodecs."), step.get("configuration", {})
        if name == "bytes":
            codecs += swap(dtype, is_big_endian=options.get("endian") == "big")
        elif name == "shuffle":
            codecs.append(("Shuffle", max(1, options.get("elementsize", 4))))
        elif name in _CODECS and options.get("location", "end") == "end":
            codecs.append(_CODECS[name])
        elif name != FRAME_CHECK:
            raise UnfitError(f"nodes cannot decode Zarr's codec {name!r}")
    return tuple(codecs)


def _sharded(
    shard: Sequence[int],
    options: Mapping[str, Any],
    dtype: np.dtype[Any],
    files: _Files | _Objects,
) -> Grid:
    shape, codecs = tuple(options["chunk_shape"]), _codecs(options["codecs"], dtype)
    counts = [outer // inner for outer, inner in zip(shard, shape, strict=True)]
    of_index = _codecs(options["index_codecs"], np.dtype("<u8"))
    if of_index not in ((), ("Crc32c",)):
        raise UnfitError("its shards have an unusual index")
    size = 16 * math.prod(counts) + 4 * len(of_index)

    @lru_cache(_OPEN_SHARDS)
    def index_of(numbers: Numbers) -> tuple[File | Object, NDArray[np.uint64]] | None:
        if (file := files.of(numbers)) is None:
            return None
        try:
            start = 0 if options.get("index_location") == "start" else file.size - size
            raw = files.read(file, start, size)
            raw = numcodecs.CRC32C(location="end").decode(raw) if of_index else raw
            return file, np.frombuffer(raw, "<u8").reshape(*counts, 2)
        except S3Error:
            raise
        except (OSError, RuntimeError, ValueError) as error:
            raise UnfitError(f"the index of {file.path!r} cannot be read: {error}") from None

    def find(numbers: Numbers) -> Stored | None:
        outer, inner = zip(*map(divmod, numbers, counts), strict=True)
        if (found := index_of(outer)) is None:
            return None
        offset, length = found[1][inner].tolist()
        is_written = (offset, length) != (_UNWRITTEN, _UNWRITTEN)
        if is_written and not 0 < length <= found[0].size - offset:
            raise SourceError(f"{found[0].path!r} is damaged: it lacks a chunk that its index has")
        return Stored(found[0], offset, length, shape, codecs) if is_written else None

    return Grid(shape, find)
