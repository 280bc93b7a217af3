"""HDF5 datasets of types that netCDF lacks.

libnetcdf passes over most of them in silence, and over such attributes too. It takes floats of
other sizes than 4 and 8 bytes for strings, and reading those crashes. It cuts bytes of a fixed
width at their first NUL.
"""

import posixpath
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from saltpan import _cf
from saltpan.transfer._hdf5 import RENAMED, File

_FOREIGN = "an HDF5 type that netCDF lacks, such as float16, long double or an array"


def problems(path: Path, groups: Mapping[str, Any]) -> Iterator[tuple[str, str]]:
    """The variables that netCDF4, which has opened these groups, would misread, and why."""
    with File(path) as file:
        for at, group in groups.items():
            for stored in file.children(at):
                name = stored.removeprefix(RENAMED)
                variable, full = group.variables.get(name), posixpath.join(at, name)
                is_coordinate = variable is not None and variable.dimensions[:1] == (name,)
                if stored in group.dimensions and not is_coordinate:
                    continue
                if stored in group.groups or not (it := file.dataset(posixpath.join(at, stored))):
                    continue
                if variable is None or (variable.dtype is str and not file.is_text(it)):
                    yield full, f"has {_FOREIGN}"
                    continue
                if variable.dtype is str and file.has_inner_nul(it):
                    yield full, "has bytes after a NUL, where netCDF would end each string"
                for key in {*_cf.MARKS, *_cf.LIMITS, *_cf.PACKING}.difference(variable.ncattrs()):
                    if file.has_attribute(it, key):
                        yield full, f"has a `{key}` of {_FOREIGN}"
