"""Writing netCDF-4 files."""

import contextlib
import math
import secrets
import unicodedata
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from saltpan._crew import Crew, Work
from saltpan._dataset import Dataset, Variable
from saltpan.transfer import _plain_hdf5
from saltpan.transfer._chunked import Chunked
from saltpan.transfer._copying import write_back
from saltpan.transfer._netcdf import _LIBRARY, _close, _Raw, _walk
from saltpan.transfer.export import _hdf5
from saltpan.transfer.export._netcdf_layout import lay_out
from saltpan.transfer.export._tiles import Copier

_TILES_FOR_A_THREAD = 8


def write(files: Mapping[Path, Dataset], copier: Copier, scratch: Path) -> None:
    """Make the files. Only one process can write each, so helpers take whole ones."""
    (path, first), *others = files.items()
    jobs = copier.crew.jobs
    if not others:
        _write_file(path, first, replace(copier, crew=Crew(jobs)))
        return
    # Large files are taken one at a time, which leaves the most to helpers.
    tiles = sum(each.nbytes for each in first.variables) // copier.tile_bytes
    largest = max([copier.tile_bytes, *map(_chunk_bytes, first.variables)])
    at_once = max(
        1, min(jobs // max(1, tiles // _TILES_FOR_A_THREAD), copier.room_bytes // largest)
    )
    at_once = min(at_once, len(files))
    each = Copier(Crew(math.ceil(jobs / at_once)), copier.room_bytes // at_once)
    series = _Series([*files.items()], each, scratch)
    copier.crew.run(Work(series, range(len(files)), at_once), copier.report)


def _chunk_bytes(variable: Variable) -> int:
    return int(math.prod(variable.storage.get("chunks") or ()) * variable.dtype.itemsize)


@dataclass(frozen=True)
class _Series:
    files: Sequence[tuple[Path, Dataset]]
    copier: Copier
    scratch: Path

    def __call__(self, number: int) -> int:
        path, dataset = self.files[number]
        _write_file(own := self.scratch / secrets.token_hex(8), dataset, self.copier)
        write_back(own)
        own.replace(path)
        return sum(each.nbytes for each in dataset.variables)


def _write_file(path: Path, dataset: Dataset, copier: Copier) -> None:
    """The library writes text, and all that is not in chunks. Chunks of numbers are added after."""
    plain: list[tuple[Variable, Chunked]] = []
    chunked: list[tuple[Variable, _hdf5.Chunks]] = []
    with contextlib.ExitStack() as stack:
        with _LIBRARY:
            stack.callback(_close, file := netCDF4.Dataset(path, "w", auto_complex=True))
            for variable, made in zip(dataset.variables, lay_out(file, dataset), strict=True):
                if form := _chunks_of_numbers(variable, made):
                    chunked.append((variable, form))
                else:
                    target = _Target(made, path)
                    plain.append((variable, Chunked(target, variable.shape, target.chunks)))
            invented = _plain_hdf5.invented(dataset, [*_walk(file)])
        copier.copy([each for each, _ in plain], [target for _, target in plain])
    if chunked:
        with _hdf5.filling(path, [form for _, form in chunked]) as targets:
            copier.copy([each for each, _ in chunked], targets)
    if invented:
        _hdf5.remove(path, invented.links, invented.attrs)


def _chunks_of_numbers(variable: Variable, made: Any) -> _hdf5.Chunks | None:
    """None also for a variable with a dimension's name, which HDF5 may know by another."""
    chunks, filters = made.chunking(), made.filters()
    is_number = variable.dtype.kind in "iuf" and "enum" not in variable.storage
    if not (is_number and isinstance(chunks, list)) or made.name in made.group().dimensions:
        return None
    dtype = made.dtype.newbyteorder("=")
    fill = made.__dict__.get("_FillValue", netCDF4.default_fillvals[dtype.str[1:]])
    return _hdf5.Chunks(
        unicodedata.normalize("NFC", variable.path),
        variable.shape,
        (*chunks,),
        np.array(fill, dtype),
        filters["complevel"] if filters["zlib"] else 0,
        filters["shuffle"],
    )


class _Target(_Raw):
    """A variable of the new file, which takes tiles from any thread."""

    def __init__(self, variable: Any, file: Path) -> None:
        super().__init__(variable)
        self._name, self._file = variable.name, file

    def __setitem__(self, tile: Any, values: Any) -> None:
        is_text = self._variable.dtype is str
        if is_text:
            values = values.astype(str).astype(object)
            if any("\0" in text for text in values.flat):
                problem = "has a string with a NUL in it, at which netCDF would end it"
                raise ValueError(f"{self._name!r} {problem}; export to *.zarr")
        elif values.dtype.names:
            # A string field is an array of letters in the file. A cast would repeat its first.
            compound = self._variable.datatype
            values = values.astype(compound.dtype_view).view(compound.dtype)
        elif values.dtype.kind == "S" and values.dtype.itemsize > 1:
            values = np.array(values, order="C")[..., None].view("S1")
        elif values.dtype.kind in "mM":
            with _LIBRARY:
                missing = self._variable.getncattr("_FillValue")
            values = np.where(np.isnat(values), missing, values.astype(self._variable.dtype))
        else:
            values = values.astype(self._variable.dtype)
        with _LIBRARY:
            self._variable[tile] = values[()] if is_text else values
        write_back(self._file)
