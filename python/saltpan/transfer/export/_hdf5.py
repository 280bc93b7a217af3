"""Putting finished chunks into a netCDF-4 file, through the HDF5 library that netCDF4 has loaded.

That library serves one thread at a time, so it is left only the writing, and not the compressing.
"""

import contextlib
import ctypes
import itertools
import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _native
from saltpan.transfer._chunked import Tile
from saltpan.transfer._copying import write_back
from saltpan.transfer._libnetcdf import _C
from saltpan.transfer._netcdf import _LIBRARY

_Id = ctypes.c_int64
_DEFAULTS, _READ_WRITE = _Id(0), 1
_C.H5Fopen.restype = _C.H5Dopen2.restype = _Id


@dataclass(frozen=True)
class Chunks:
    """How the file keeps a variable of numbers."""

    path: str
    shape: tuple[int, ...]
    chunks: tuple[int, ...]
    fill: NDArray[Any]
    """It has the file's type."""
    level: int
    is_shuffled: bool


class _Target:
    """Takes tiles that are whole chunks, or end where the variable does."""

    def __init__(self, file: Path, dataset: _Id, form: Chunks) -> None:
        self._file, self._dataset, self._form, self.chunks = file, dataset, form, form.chunks

    def __setitem__(self, tile: Tile, values: NDArray[Any]) -> None:
        form, dtype = self._form, self._form.fill.dtype
        axes = [*zip(values.shape, form.chunks, strict=True)]
        if any(length % chunk for length, chunk in axes):
            padded = np.full([length + -length % chunk for length, chunk in axes], form.fill)
            padded[*map(slice, values.shape)] = values
            values = padded
        cut = values.reshape([n for length, chunk in axes for n in (-(-length // chunk), chunk)])
        cut = cut.transpose([*range(0, cut.ndim, 2), *range(1, cut.ndim, 2)])
        chunks = np.ascontiguousarray(cut, dtype).reshape(-1, *form.chunks)
        starts = (range(it.start, it.stop, n) for it, n in zip(tile, form.chunks, strict=True))
        item_bytes = dtype.itemsize if form.is_shuffled else 1
        for start, chunk in zip(itertools.product(*starts), chunks, strict=True):
            data = chunk.tobytes()
            if form.level:
                data = _native.deflate(data, item_bytes, form.level)
            size = ctypes.c_size_t(len(data))
            _call(_C.H5Dwrite_chunk, self._dataset, _DEFAULTS, 0, _sizes(start), size, data)
        write_back(self._file)


@contextlib.contextmanager
def filling(path: Path, forms: Sequence[Chunks]) -> Iterator[list[_Target]]:
    """Where the values of each of these variables of a closed file go."""
    with contextlib.ExitStack() as stack:
        file = _Id(_call(_C.H5Fopen, os.fsencode(path), _READ_WRITE, _DEFAULTS))
        stack.callback(_call, _C.H5Fclose, file)
        targets = []
        for form in forms:
            dataset = _Id(_call(_C.H5Dopen2, file, form.path.encode(), _DEFAULTS))
            stack.callback(_call, _C.H5Dclose, dataset)
            _call(_C.H5Dset_extent, dataset, _sizes(form.shape))
            targets.append(_Target(path, dataset, form))
        yield targets


def remove(path: Path, links: Sequence[str], attrs: Sequence[tuple[str, str]]) -> None:
    """Take these objects out of a closed file, and those of these attributes that it has."""
    file = _Id(_call(_C.H5Fopen, os.fsencode(path), _READ_WRITE, _DEFAULTS))
    try:
        for owner, name in attrs:
            names = file, owner.encode(), name.encode(), _DEFAULTS
            if _call(_C.H5Aexists_by_name, *names):
                _call(_C.H5Adelete_by_name, *names)
        for each in links:
            _call(_C.H5Ldelete, file, each.encode(), _DEFAULTS)
    finally:
        _call(_C.H5Fclose, file)


def _sizes(values: Sequence[int]) -> Any:
    return (ctypes.c_uint64 * len(values))(*values)


def _call(function: Any, *args: Any) -> int:
    with _LIBRARY:
        ctypes.set_errno(0)
        if (result := int(function(*args))) < 0:
            why = os.strerror(code) if (code := ctypes.get_errno()) else "is the disk full?"
            raise OSError(code, f"HDF5 failed in {function.__name__}: {why}")
    return result
