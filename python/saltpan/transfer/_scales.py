"""Whether libnetcdf reads an HDF5 file's datasets at the shapes that they have.

It goes by the dimension scales, and trusts them to be as it would have written them.
"""

import posixpath
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from saltpan.transfer._hdf5 import RENAMED, File

_DEEPEST = 64
_COORDINATES = "_Netcdf4Coordinates"
"""netCDF lists the dimensions of a variable in this, even of one that is a scale itself."""


class IrregularError(Exception):
    """The scales of an HDF5 file do not fit netCDF's model."""


def check_before_opening(path: Path) -> None:
    """Raises for a scale that has no axis, on which libnetcdf crashes, or several."""
    with File(path) as file:
        for name in _scales(file, "/") if file.is_open else ():
            scale = file.dataset(name)
            axes = len(file.shape(scale)) if scale else 1
            if scale and axes != 1 and not (axes and file.has_attribute(scale, _COORDINATES)):
                raise IrregularError


def _scales(file: File, group: str) -> Iterator[str]:
    if group.count("/") > _DEEPEST:  # A link leads in a circle.
        raise IrregularError
    for name in (posixpath.join(group, it) for it in file.children(group)):
        if file.is_group(name):
            yield from _scales(file, name)
        elif file.may_be_scale(name):
            yield name


def check_shapes(path: Path, variables: Mapping[str, Any]) -> None:
    """Raises unless each of netCDF4's variables has the shape of its dataset.

    netCDF stores no more of a variable along an unlimited dimension than has been written.
    """
    lengths: dict[int, int] = {}
    with File(path) as file:
        for name, variable in variables.items():
            group, last = posixpath.split(name)
            is_renamed = last in variable.group().dimensions
            stored = is_renamed and file.dataset(posixpath.join(group, RENAMED + last))
            if not (stored := stored or file.dataset(name)):
                continue
            shape, dims = file.shape(stored), variable.get_dims()
            if len(shape) != len(dims) or (not shape and file.is_null(stored)):
                raise IrregularError
            for own, dim in zip(shape, dims, strict=True):
                if dim._dimid not in lengths:
                    lengths[dim._dimid] = len(dim)
                if own != (length := lengths[dim._dimid]) and not (
                    own < length and dim.isunlimited() and _has_scales(file, stored)
                ):
                    raise IrregularError


def _has_scales(file: File, dataset: Any) -> bool:
    names = ("DIMENSION_LIST", "CLASS", _COORDINATES)
    return any(file.has_attribute(dataset, it) for it in names)
