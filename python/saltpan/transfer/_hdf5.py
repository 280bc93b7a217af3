"""What netCDF hides of an HDF5 file, as told by the HDF5 library that netCDF4 has loaded."""

import contextlib
import ctypes
import math
import os
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np

from saltpan._indexing import slabs
from saltpan.transfer._libnetcdf import _C

Id = ctypes.c_int64
_DEFAULT, _READ_ONLY, _VIRTUAL = Id(0), 0, 3
_ALL, _SET, _AND, _STRING, _ENDS_AT_NUL = 3, 0, 2, 3, 0
_NULL = 2
_SCANNED_BYTES, _SMALL_CACHE_BYTES = 4 << 20, 64 << 10
_MOST_AXES, _LONGEST_PATH = 32, 4096
_Lengths = ctypes.c_uint64 * _MOST_AXES
_Visitor = ctypes.CFUNCTYPE(ctypes.c_int, Id, ctypes.c_char_p, ctypes.c_void_p)

RENAMED = "_nc4_non_coord_"
"""netCDF puts this before the name of a variable that is named like another dimension."""


@dataclass(frozen=True)
class Mapping:
    """A selection of a virtual dataset, and the selection of a source that gives its values."""

    file: str
    dataset: str
    own: Id
    source: Id


class _CacheSettings(ctypes.Structure):
    """The start of `H5AC_cache_config_t`, and room for the rest."""

    _fields_ = (
        ("version", ctypes.c_int),
        ("tracing", ctypes.c_char * (3 + 1025)),
        ("evictions_enabled", ctypes.c_bool),
        ("set_initial_size", ctypes.c_bool),
        ("initial_size", ctypes.c_size_t),
        ("min_clean_fraction", ctypes.c_double),
        ("max_size", ctypes.c_size_t),
        ("min_size", ctypes.c_size_t),
        ("rest", ctypes.c_char * 1024),
    )


class File(contextlib.ExitStack):
    """An open file. All that is opened through it is closed with it."""

    def __init__(self, path: Path) -> None:
        super().__init__()
        _C.nc_initialize()  # It stops HDF5 from printing each failure.
        self._id = self._open("H5Fopen", "H5Fclose", os.fsencode(path), _READ_ONLY, _DEFAULT)
        self.is_open = self._id.value >= 0

    def dataset(self, name: str) -> Id | None:
        """The dataset of this name, if it can be opened."""
        found = self._open("H5Dopen2", "H5Dclose", self._id, os.fsencode(name), _DEFAULT)
        return found if found.value >= 0 else None

    def children(self, group: str) -> list[str]:
        """The names of all that is in a group."""
        names: list[str] = []

        def note(_group: int, name: bytes, _data: object) -> int:
            names.append(os.fsdecode(name))
            return 0

        _C.H5Giterate(self._id, os.fsencode(f"/{group}"), None, _Visitor(note), None)
        return names

    def shrink_cache(self) -> None:
        """Keep little of its metadata in memory, for as long as any handle has it open.

        A node of an index of chunks takes about seven times what the cache counts for it.
        """
        settings = _CacheSettings(version=1)
        if _C.H5Fget_mdc_config(self._id, ctypes.byref(settings)) >= 0:
            settings.set_initial_size = True
            settings.initial_size = settings.max_size = settings.min_size = _SMALL_CACHE_BYTES
            _C.H5Fset_mdc_config(self._id, ctypes.byref(settings))

    def is_group(self, name: str) -> bool:
        """Whether a path leads to a group."""
        return bool(_C.H5Gget_info_by_name(self._id, os.fsencode(name), _Lengths(), _DEFAULT) >= 0)

    def may_be_scale(self, name: str) -> bool:
        """Whether what a path leads to has the attribute that marks a dimension scale."""
        return bool(_C.H5Aexists_by_name(self._id, os.fsencode(name), b"CLASS", _DEFAULT) > 0)

    def is_null(self, dataset: Id) -> bool:
        """Whether it has no element, not even a scalar's."""
        space = self._open("H5Dget_space", "H5Sclose", dataset)
        return bool(_C.H5Sget_simple_extent_type(space) == _NULL)

    def is_text(self, dataset: Id) -> bool:
        """Whether its elements are strings."""
        return bool(_C.H5Tget_class(self._open("H5Dget_type", "H5Tclose", dataset)) == _STRING)

    def has_inner_nul(self, dataset: Id) -> bool:
        """Whether one of its strings of fixed width goes on after a NUL that does not end it."""
        item, shape = self._open("H5Dget_type", "H5Tclose", dataset), self.shape(dataset)
        if _C.H5Tis_variable_str(item) or _C.H5Tget_strpad(item) == _ENDS_AT_NUL or not all(shape):
            return False
        width = _number("H5Tget_size", item)
        space = self._open("H5Dget_space", "H5Sclose", dataset)
        for slab in slabs(shape, width, _SCANNED_BYTES):
            parts = (*slab, *[slice(None)] * len(shape))
            spans = [range(n)[part] for n, part in zip(shape, parts, strict=False)]
            starts, counts = _Lengths(*(it.start for it in spans)), _Lengths(*map(len, spans))
            if shape:
                _C.H5Sselect_hyperslab(space, _SET, starts, None, counts, None)
            memory = self._open("H5Screate_simple", "H5Sclose", len(shape), counts, None)
            raw = np.zeros((math.prod(map(len, spans)), width), "u1")
            # If this fails, so does the copying, which says why.
            _C.H5Dread(dataset, item, memory, space, _DEFAULT, ctypes.c_void_p(raw.ctypes.data))
            if ((raw[:, :-1] == 0) & (raw[:, 1:] != 0)).any():
                return True
        return False

    def has_attribute(self, dataset: Id, name: str) -> bool:
        """Whether it has one of this name, of whatever type."""
        return bool(_C.H5Aexists(dataset, name.encode()) > 0)

    def shape(self, dataset: Id) -> list[int]:
        """Its lengths."""
        space, lengths = self._open("H5Dget_space", "H5Sclose", dataset), _Lengths()
        axes = _C.H5Sget_simple_extent_dims(space, lengths, None)
        return [*lengths[:axes]]

    def is_stored_elsewhere(self, dataset: Id) -> bool:
        """Whether it is virtual, or has external storage."""
        settings = self._settings(dataset)
        is_virtual = _C.H5Pget_layout(settings) == _VIRTUAL
        return bool(is_virtual or _C.H5Pget_external_count(settings) > 0)

    def mappings(self, dataset: Id) -> list[Mapping]:
        """The parts of a virtual dataset. Other datasets have none."""
        settings, count = self._settings(dataset), ctypes.c_size_t()
        if _C.H5Pget_layout(settings) == _VIRTUAL:
            _C.H5Pget_virtual_count(settings, ctypes.byref(count))
        return [
            Mapping(
                _text("H5Pget_virtual_filename", settings, index),
                _text("H5Pget_virtual_dsetname", settings, index),
                self._open("H5Pget_virtual_vspace", "H5Sclose", settings, index),
                self._open("H5Pget_virtual_srcspace", "H5Sclose", settings, index),
            )
            for index in map(ctypes.c_size_t, range(count.value))
        ]

    def is_linked(self, dataset: Id) -> bool:
        """Whether an external link has led to a dataset of another file."""
        return _text("H5Fget_name", dataset) != _text("H5Fget_name", self._id)

    def raw_files(self, dataset: Id) -> list[tuple[Path, int]]:
        """The files of a dataset with external storage, each with the size that it must have."""
        settings, found = self._settings(dataset), []
        if (count := _C.H5Pget_external_count(settings)) <= 0:
            return []
        item = self._open("H5Dget_type", "H5Tclose", dataset)
        left = math.prod(self.shape(dataset)) * _number("H5Tget_size", item)
        access = self._open("H5Dget_access_plist", "H5Pclose", dataset)
        for index in range(count):
            name, start, size = ctypes.create_string_buffer(_LONGEST_PATH), Id(), ctypes.c_uint64()
            room = ctypes.c_size_t(len(name))
            _C.H5Pget_external(settings, index, room, name, ctypes.byref(start), ctypes.byref(size))
            if used := min(left, size.value):
                path = Path(_text("H5Pget_efile_prefix", access), os.fsdecode(name.value))
                found.append((path, start.value + used))
                left -= used
        return found

    def selected(self, space: Id, shape: list[int]) -> int:
        """How many elements of an array of this shape a selection takes."""
        if _C.H5Sget_select_type(space) == _ALL or not all(shape):
            return math.prod(shape)
        cut, ones = self._open("H5Scopy", "H5Sclose", space), _Lengths(*[1] * _MOST_AXES)
        _C.H5Sselect_hyperslab(cut, _AND, _Lengths(), None, ones, _Lengths(*shape))
        return _number("H5Sget_select_npoints", cut)

    def _settings(self, dataset: Id) -> Id:
        return self._open("H5Dget_create_plist", "H5Pclose", dataset)

    def _open(self, function: str, closer: str, *arguments: Any) -> Id:
        if (handle := Id(_number(function, *arguments))).value >= 0:
            self.callback(getattr(_C, closer), handle)
        return handle


def _number(function: str, *arguments: Any) -> int:
    return int(_wide(function)(*arguments))


@cache
def _wide(function: str) -> Any:
    call = _C[function]
    call.restype = ctypes.c_int64
    return call


def _text(function: str, *arguments: Any) -> str:
    length = _number(function, *arguments, None, ctypes.c_size_t(0))
    text = ctypes.create_string_buffer(length + 1)
    _number(function, *arguments, text, ctypes.c_size_t(len(text)))
    return os.fsdecode(text.value)
