"""HDF5 files that no netCDF library wrote, such as a model's restart.

libnetcdf invents names for their dimensions and types, and would write each as an object of its
own. A program that reads every member of a group cannot open such a file, so an export of these
variables leaves them out again.
"""

import posixpath
import re
import unicodedata
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from saltpan._dataset import Dataset
from saltpan.transfer._hdf5 import File

_IS_PLAIN = "is_plain_hdf5"
"""In the storage of a variable whose file gave its axes or its type no name."""
_DIM, _TYPE = re.compile(r"phony_dim_\d+"), re.compile(r"_Anonymous(Compound|Enum)\d+")
_NAMING_DIMS = ("DIMENSION_LIST", "_Netcdf4Coordinates", "_Netcdf4Dimid")


class Invented(NamedTuple):
    """What a netCDF-4 file has for those names."""

    links: list[str]
    attrs: list[tuple[str, str]]
    """Each is the path of a variable, and a name."""


def mark(path: Path, dataset: Dataset) -> None:
    """Note which variables of a file are such. A netCDF file may have the same names for real."""
    names = [dim for group in dataset.groups.values() for dim in group.dims]
    types = [each.storage["type"]["name"] for each in dataset.variables if "type" in each.storage]
    if not (any(map(_DIM.fullmatch, names)) or any(map(_TYPE.fullmatch, types))):
        return
    with File(path) as file:
        for at, group in dataset.groups.items():
            if not {*filter(_DIM.fullmatch, group.dims)}.isdisjoint(file.children(at)):
                return
    for each in (it for it in dataset.variables if all(map(_DIM.fullmatch, it.dims or ()))):
        each.storage[_IS_PLAIN] = True


def invented(dataset: Dataset, groups: Sequence[Any]) -> Invented | None:
    """That of a file with these netCDF4 groups, which has been laid out for `dataset`.

    A dimension stays if a variable needs it: one that is not plain, or has named axes too.
    """
    plain = {f"/{_normal(it.path)}" for it in dataset.variables if it.storage.get(_IS_PLAIN)}
    if not plain:
        return None
    users: dict[str, set[str]] = {}
    for group in groups:
        for name, variable in group.variables.items():
            dims = {posixpath.join(it.group().path, it.name) for it in variable.get_dims()}
            users[posixpath.join(group.path, name)] = dims
    dims = {
        at
        for group in groups
        for name in filter(_DIM.fullmatch, group.dimensions)
        if (at := posixpath.join(group.path, name)) not in users
    }
    while needed := {
        dim for at, own in users.items() if not (at in plain and own <= dims) for dim in own & dims
    }:
        dims -= needed
    types = [
        posixpath.join(group.path, name)
        for group in groups
        for name in filter(_TYPE.fullmatch, group.enumtypes | group.cmptypes)
    ]
    bare = [at for at, own in users.items() if at in plain and own <= dims]
    return Invented([*sorted(dims), *types], [(at, name) for at in bare for name in _NAMING_DIMS])


def _normal(path: str) -> str:
    return unicodedata.normalize("NFC", path)
