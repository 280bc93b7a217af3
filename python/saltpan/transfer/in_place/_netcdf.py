"""The chunks of a variable in a netCDF file, classic or HDF5."""

import ctypes
import os
import posixpath
from array import array
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from saltpan._dataset import Variable
from saltpan._s3 import Location, S3Path
from saltpan.transfer import _classic, _hdf5, _kinds
from saltpan.transfer._hdf5 import Id, _Lengths, _number, _text
from saltpan.transfer._libnetcdf import _C
from saltpan.transfer._netcdf import _LIBRARY
from saltpan.transfer.in_place._chunks import (
    Codec,
    File,
    Grid,
    Numbers,
    Object,
    Stored,
    UnfitError,
    raw_grid,
    swap,
)

_CONTIGUOUS, _CHUNKED, _ENUM, _SHUFFLE = 1, 2, 8, 2
_FILTERS = {1: "Zlib", 3: "Fletcher32", 32001: "Blosc", 32015: "Zstd"}
_B_TREE, _SINGLE, _IMPLICIT, _FIXED_ARRAY, _EXTENSIBLE_ARRAY, _B_TREE_2 = range(6)
_UNLIMITED = 2**64 - 1
_LISTS_CHUNKS_FROM = (1, 14, 1)
"""Earlier versions of HDF5 have no `H5Dchunk_iter`, or one that gives other numbers."""
_Visitor = ctypes.CFUNCTYPE(
    ctypes.c_int,
    *(ctypes.POINTER(ctypes.c_uint64), ctypes.c_uint, ctypes.c_uint64, ctypes.c_uint64),
    ctypes.c_void_p,
)


def grid(path: Location, variable: Variable) -> Grid:
    """That of a variable of an open file."""
    if isinstance(path, S3Path):
        found: Grid = variable.data.source.grid()
        return found
    return grid_of(path, File.at(os.path.realpath(path)), variable)


def grid_of(path: Path, file: File | Object, variable: Variable) -> Grid:
    """That in `file`, whose metadata can be read at `path`."""
    dtype = variable.dtype
    if dtype.kind not in "iuf" and dtype != "S1":
        raise UnfitError("it holds strings or records")
    group, name, number = variable.data.source.place
    if _kinds.is_hdf5(path):
        with _LIBRARY, _Hdf5(path) as opened:
            return opened.grid(path, file, opened.variable(group, name), variable)
    with open(path, "rb") as raw:
        if raw.read(3) != b"CDF":
            raise UnfitError("its file has a user block, or is neither classic nor HDF5")
    _, record_bytes, places = _classic.layout(path)
    start, _, is_in_records = places[number]
    codecs, step = swap(dtype, is_big_endian=True), record_bytes if is_in_records else None
    return raw_grid(file, start, variable.shape, dtype.itemsize, codecs, step)


class _Hdf5(_hdf5.File):
    def variable(self, group: str, name: str) -> Id:
        """One that is named like a dimension has a prefix, and the dimension has its name."""
        names = (posixpath.join(group, prefix + name) for prefix in (_hdf5.RENAMED, ""))
        if (found := next(filter(None, map(self.dataset, names)), None)) is None:
            raise UnfitError("HDF5 does not find it")
        return found

    def grid(self, path: Path, file: File | Object, dataset: Id, variable: Variable) -> Grid:
        settings, shape = self._settings(dataset), variable.shape
        layout, swapping = _C.H5Pget_layout(settings), self._swap(dataset, variable.dtype)
        if (
            layout not in (_CONTIGUOUS, _CHUNKED)
            or self.raw_files(dataset)
            or not os.path.samefile(_text("H5Fget_name", dataset), path)
        ):
            raise UnfitError("its values are in its file's header, or in other files")
        if tuple(self.shape(dataset)) != shape:
            raise UnfitError("it is stored shorter than its dimensions are")
        if layout == _CHUNKED:
            return self._chunked(file, dataset, len(shape), swapping)
        start = _number("H5Dget_offset", dataset)
        found = raw_grid(file, start, shape, variable.dtype.itemsize, swapping)
        return found if start >= 0 else found._replace(find=lambda _: None)

    def _swap(self, dataset: Id, dtype: np.dtype[Any]) -> tuple[Codec, ...]:
        """Raises unless its type is NumPy's, in one byte order or the other."""
        stored = self._open("H5Dget_type", "H5Tclose", dataset)
        if dtype == "S1" and _number("H5Tget_size", stored) == 1:
            return ()
        if _C.H5Tget_class(stored) == _ENUM:
            stored = self._open("H5Tget_super", "H5Tclose", stored)
        family = {"f": "IEEE_F", "i": "STD_I", "u": "STD_U"}.get(dtype.kind)
        for order in ("LE", "BE") if family else ():
            usual = Id.in_dll(_C, f"H5T_{family}{8 * dtype.itemsize}{order}_g")
            if _C.H5Tequal(stored, usual) > 0:
                return swap(dtype, is_big_endian=order == "BE")
        raise UnfitError("its HDF5 type must be converted")

    def _chunked(
        self, file: File | Object, dataset: Id, axes: int, swapping: tuple[Codec, ...]
    ) -> Grid:
        version = [ctypes.c_uint() for _ in range(3)]
        _C.H5get_libversion(*map(ctypes.byref, version))
        if tuple(it.value for it in version) < _LISTS_CHUNKS_FROM:
            raise UnfitError("to list its chunks takes a netCDF4 with HDF5 1.14.1 or later")
        settings, lengths, options = self._settings(dataset), _Lengths(), ctypes.c_uint()
        _C.H5Pget_chunk(settings, axes, lengths)
        if _C.H5Pget_chunk_opts(settings, ctypes.byref(options)) < 0 or options.value:
            raise UnfitError("the chunks at its edges are not filtered")
        shape, filters = tuple(lengths[:axes]), _filters(settings)
        listed = self._listing(dataset, shape)

        def find(numbers: Numbers) -> Stored | None:
            if (found := listed.find(numbers)) is None:
                return None
            skipped, offset, size = found
            used = [it for place, it in enumerate(filters) if not skipped >> place & 1]
            return Stored(file, offset, size, shape, (*reversed(used), *swapping))

        return Grid(shape, find)

    def _listing(self, dataset: Id, chunk: Numbers) -> "_Listing":
        """That of a dataset with chunks of this shape.

        HDF5 lists chunks with other code than it reads them with. So a listing counts only if its
        kind of index is known to be listed right, and a read would find each chunk as it is listed.
        """
        space = self._open("H5Dget_space", "H5Sclose", dataset)
        if not _is_listed_right(dataset, space):
            raise UnfitError(
                "HDF5 lists its chunks wrongly, as it does in its newer format where the one "
                "unlimited axis is not the first"
            )
        listed, axes = _Listing(self.shape(dataset), chunk), len(chunk)

        def note(corner: Any, skipped: int, offset: int, size: int, _: object) -> int:
            listed.add(corner[:axes], skipped, offset, size)
            return 0

        # An exception in a callback is only printed, and a chunk that is missed would read as fill.
        count = ctypes.c_uint64()
        if (
            _C.H5Dchunk_iter(dataset, Id(0), _Visitor(note), None) < 0
            or _C.H5Dget_num_chunks(dataset, space, ctypes.byref(count)) < 0
            or count.value != listed.close()
        ):
            raise UnfitError("HDF5 cannot list its chunks")
        if any(_size_at(dataset, corner) != size for corner, size in listed.sizes()):
            raise UnfitError("HDF5 lists other chunks than it reads")
        return listed


class _Listing:
    """A dataset's chunks, in 24 bytes each. A task may hold millions."""

    def __init__(self, shape: Sequence[int], chunk: Numbers) -> None:
        self._chunk = chunk
        self._counts = [-(-length // each) for length, each in zip(shape, chunk, strict=True)]
        self._places, self._offsets = array("Q"), array("Q")
        self._skipped, self._sizes = array("I"), array("I")

    def add(self, corner: Sequence[int], skipped: int, offset: int, size: int) -> None:
        """One that is out of place, or has 4 GiB, is left out, and so fails the count."""
        numbers, rests = zip(*map(divmod, corner, self._chunk), strict=True)
        if size < 1 << 32 and not any(rests) and all(map(int.__lt__, numbers, self._counts)):
            self._places.append(self._place(numbers))
            self._offsets.append(offset)
            self._skipped.append(skipped)
            self._sizes.append(size)

    def close(self) -> int:
        """Once all have been added. Returns how many different ones there are."""
        places, order = np.unique(np.asarray(self._places), return_index=True)
        for column in (self._places, self._offsets, self._skipped, self._sizes):
            column[:] = array(column.typecode, np.asarray(column)[order].tobytes())
        return len(places)

    def find(self, numbers: Numbers) -> tuple[int, int, int] | None:
        """The filters that a chunk skipped, its offset and its size."""
        at = bisect_left(self._places, place := self._place(numbers))
        if at == len(self._places) or self._places[at] != place:
            return None
        return self._skipped[at], self._offsets[at], self._sizes[at]

    def sizes(self) -> Iterator[tuple[Numbers, int]]:
        """The corner and the size of each."""
        for place, size in zip(self._places, self._sizes, strict=True):
            corner: Numbers = ()
            for count, length in zip(self._counts[::-1], self._chunk[::-1], strict=True):
                place, number = divmod(place, count)
                corner = (number * length, *corner)
            yield corner, size

    def _place(self, numbers: Sequence[int]) -> int:
        place = 0
        for number, count in zip(numbers, self._counts, strict=True):
            place = place * count + number
        return place


def _is_listed_right(dataset: Id, space: Id) -> bool:
    """A tree stores each chunk's corner. For an array, the listing counts them off in C order.

    But an extensible array is ordered by its unlimited axis first, wherever that is.
    """
    kind, most = ctypes.c_int(-1), _Lengths()
    if _C.H5Dget_chunk_index_type(dataset, ctypes.byref(kind)) < 0:
        return False
    if kind.value == _EXTENSIBLE_ARRAY:
        return _C.H5Sget_simple_extent_dims(space, None, most) > 0 and most[0] == _UNLIMITED
    return kind.value in (_B_TREE, _B_TREE_2, _SINGLE, _IMPLICIT, _FIXED_ARRAY)


def _size_at(dataset: Id, corner: Numbers) -> int | None:
    """That of the chunk which a read would find there."""
    size = ctypes.c_uint64()
    status = _C.H5Dget_chunk_storage_size(dataset, _Lengths(*corner), ctypes.byref(size))
    return size.value if status >= 0 else None


def _filters(settings: Id) -> list[Codec]:
    """In the order of writing."""
    filters: list[Codec] = []
    for place in range(_C.H5Pget_nfilters(settings)):
        values, count, name = (ctypes.c_uint * 16)(), ctypes.c_size_t(16), ctypes.c_buffer(64)
        room = ctypes.c_size_t(len(name))
        kind = _C.H5Pget_filter2(
            settings, place, None, ctypes.byref(count), values, room, name, None
        )
        if kind != _SHUFFLE and kind not in _FILTERS:
            shown = name.value.decode(errors="replace")
            raise UnfitError(f"nodes cannot decode HDF5's filter {kind} {shown}".rstrip())
        filters.append(("Shuffle", values[0]) if kind == _SHUFFLE else _FILTERS[kind])
    return filters
