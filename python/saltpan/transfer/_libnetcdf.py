"""What netCDF4 does not tell of a file, asked of the C library that it has loaded."""

import ctypes
from collections.abc import Sequence
from importlib import import_module
from typing import Any

import numpy as np
from numpy.typing import NDArray

_C = ctypes.CDLL(import_module("netCDF4._netCDF4").__file__, use_errno=True)
_C.nc_strerror.restype = ctypes.c_char_p
_NC_GLOBAL, _NC_CHAR = -1, 2


def get_text(owner: Any, name: str) -> bytes | None:
    """An attribute's bytes, NULs included, if its type is `char` and not `string`."""
    kind, length = ctypes.c_int(), ctypes.c_size_t()
    _call(_C.nc_inq_att, owner, name.encode(), ctypes.byref(kind), ctypes.byref(length))
    if kind.value != _NC_CHAR:
        return None
    text = ctypes.create_string_buffer(length.value)
    _call(_C.nc_get_att_text, owner, name.encode(), text)
    return text.raw


def put_text(owner: Any, name: str, text: bytes) -> None:
    """Write an attribute of type `char`. netCDF4 would make any but ASCII a `string`."""
    _call(_C.nc_put_att_text, owner, name.encode(), ctypes.c_size_t(len(text)), text)


def get_values(variable: Any, spans: Sequence[range], fill: NDArray[Any]) -> NDArray[Any]:
    """Raw values of a fixed size. netCDF4 takes 0.2 ms to parse an index, and a tile has many.

    They start as `fill`, since HDF5 gives nothing for a chunk that was never written or filled.
    """
    values, sizes = (
        np.full([*map(len, spans)], fill),
        ctypes.c_size_t * len(spans),
    )
    corner, out = sizes(*(each.start for each in spans)), ctypes.c_void_p(values.ctypes.data)
    if status := _C.nc_get_vara(
        variable._grpid, variable._varid, corner, sizes(*values.shape), out
    ):
        raise RuntimeError(_C.nc_strerror(status).decode())
    return values


def has_hidden_dimension(variable: Any) -> bool:
    """Whether the nearest dimension of some name is not the one that the variable has."""
    ids = (ctypes.c_int * variable.ndim)()
    _call(_C.nc_inq_vardimid, variable, ids)
    return [*ids] != [dim._dimid for dim in variable.get_dims()]


def _call(function: Any, owner: Any, *args: Any) -> None:
    """`owner` is a variable or a group."""
    variable_id = owner._varid if hasattr(type(owner), "_varid") else _NC_GLOBAL
    if status := function(owner._grpid, variable_id, *args):
        raise OSError(f"{_C.nc_strerror(status).decode()}: {args[0]!r}")
