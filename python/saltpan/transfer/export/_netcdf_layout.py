"""The dimensions, types, variables and attributes of a new netCDF-4 file."""

import json
import warnings
from typing import Any

import numpy as np

from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan.transfer import _libnetcdf
from saltpan.transfer._coding import CONVERTIBLE
from saltpan.transfer._copying import tile_shape
from saltpan.transfer._netcdf import _outwards

_CHUNK_BYTES = 1 << 20
_RESERVED = {
    *("CLASS", "DIMENSION_LIST", "NAME", "REFERENCE_LIST", "_ARRAY_DIMENSIONS", "_Codecs"),
    *("_Format", "_IsNetcdf4", "_NCProperties", "_Netcdf4Coordinates", "_Netcdf4Dimid"),
    *("_SuperblockVersion", "_nc3_strict", "_nczarr_array", "_nczarr_attr", "_nczarr_group"),
    "_nczarr_superblock",
}
"""The attributes that libnetcdf keeps for itself."""
_TIME_UNITS = {
    "D": "days",
    "h": "hours",
    "m": "minutes",
    "s": "seconds",
    "ms": "milliseconds",
    "us": "microseconds",
    "ns": "nanoseconds",
}


def lay_out(file: Any, dataset: Dataset) -> list[Any]:
    """Define a dataset in an empty file, and give the file's variable for each of its own."""
    for at, group in dataset.groups.items():
        _set_attrs(_group_at(file, at), group.attrs, group.storage)
    dims = dataset.named_dims()
    _create_dimensions(file, dataset)
    return [_create(file, each, dims[each.path]) for each in dataset.variables]


def _group_at(file: Any, path: str) -> Any:
    return file.createGroup(path) if path else file


def _create_dimensions(file: Any, dataset: Dataset) -> None:
    for (at, dim), length in dataset.dimensions().items():
        unlimited = dim in dataset.groups.get(at, GroupMetadata()).unlimited
        _group_at(file, at).createDimension(dim, None if unlimited else length)


def _create(file: Any, variable: Variable, dims: tuple[str, ...]) -> Any:
    group, name = _group_at(file, variable.group), variable.path.rpartition("/")[2]
    datatype, attrs = _storable_type(variable)
    # Times are written in the units of their type, whatever the array's attributes say.
    attrs = _time_attrs(variable) | attrs if variable.dtype.kind in "mM" else attrs | variable.attrs
    if variable.dtype.kind == "b":
        attrs.pop("_FillValue", None)  # xarray would read what it masks as True.
    # These types' fills can only be given at creation, which puts them before the other attributes.
    is_plain = variable.dtype.kind in "iuf" and "enum" not in variable.storage
    fill = None if is_plain else attrs.pop("_FillValue", None)
    if "_FillValue" in attrs:
        attrs["_FillValue"] = np.array(attrs["_FillValue"], datatype)
    if variable.dtype.names or "enum" in variable.storage:
        datatype = _user_type(group, datatype, variable)
    chunks, zlib = variable.storage.get("chunks"), variable.storage.get("zlib")
    if datatype is str:
        zlib = None  # HDF5 keeps such text outside the chunks.
    if zlib and not chunks:
        chunks = tile_shape(variable.shape, variable.dtype.itemsize, None, _CHUNK_BYTES)
    chunks = chunks and [max(1, min(pair)) for pair in zip(chunks, variable.shape, strict=True)]
    if variable.dtype.kind == "S" and (width := variable.dtype.itemsize) > 1:
        # Bytes lie along one more dimension, as xarray writes them.
        dims, chunks = (*dims, f"string{width}"), [*chunks, width] if chunks else None
        while len(group.dimensions.get(dims[-1], range(width))) != width:
            dims = (*dims[:-1], f"{dims[-1]}_")
        if dims[-1] not in group.dimensions:
            group.createDimension(dims[-1], width)
        if len(fill or "") > 1:  # It could only be one letter.
            if attrs.setdefault("missing_value", fill) != fill:
                problem = "has two marks for missing text, and netCDF can keep only one"
                raise ValueError(f"{variable.path!r} {problem}; export to *.zarr")
            fill = None
    (group.set_fill_on if _needs_filling(group, variable, dims) else group.set_fill_off)()
    created = group.createVariable(
        name,
        datatype,
        dims,
        fill_value=fill,
        chunksizes=chunks,
        **({"compression": "zlib", **zlib} if zlib else {}),
    )
    _set_attrs(created, attrs, variable.storage)
    return created


def _needs_filling(group: Any, variable: Variable, dims: tuple[str, ...]) -> bool:
    """Filling would write a fixed variable twice, but one that can grow may get unwritten cells."""
    if variable.storage.get("is_prefilled"):
        return True
    if variable.dtype.itemsize == 1 and "_FillValue" not in variable.attrs:
        return False  # netCDF4 would mask a byte that equals the default fill.
    homes = ((next(it for it in _outwards(group) if dim in it.dimensions), dim) for dim in dims)
    return any(home.dimensions[dim].isunlimited() for home, dim in homes)


def _time_attrs(variable: Variable) -> dict[str, Any]:
    """Nothing masks or unpacks NumPy's times, but it would the integers that stand for them."""
    attrs = {key: value for key, value in variable.attrs.items() if key not in CONVERTIBLE}
    if left_out := sorted(variable.attrs.keys() - attrs.keys() - {"_FillValue"}):
        problem = f"{variable.path!r} holds {variable.dtype}, so the file lacks its"
        warnings.warn(f"{problem} {', '.join(left_out)}", stacklevel=1)
    return attrs | {"_FillValue": np.iinfo(np.int64).min}  # NaT is written as the fill value.


def _user_type(group: Any, dtype: Any, variable: Variable) -> Any:
    """A compound or an enum, with the name and the group that it had in its file, if free."""
    groups, labels = _outwards(group), variable.storage.get("enum")
    kept = variable.storage.get("type", {"name": f"{variable.name}_type", "levels_up": 0})
    home, name = groups[min(kept["levels_up"], len(groups) - 1)], kept["name"]
    if (known := (home.enumtypes | home.cmptypes).get(name)) is not None:
        if (known.dtype, getattr(known, "enum_dict", None)) == (dtype, labels):
            return known
        home, name = group, f"{variable.name}_type"
    return (
        home.createEnumType(dtype, name, labels) if labels else home.createCompoundType(dtype, name)
    )


def _storable_type(variable: Variable) -> tuple[Any, dict[str, Any]]:
    """The nearest type that netCDF has, and attributes from which xarray restores the real one."""
    dtype = variable.dtype.newbyteorder("=")
    if dtype.kind == "U":
        return str, {}
    if dtype.kind == "S":
        return "S1", {}
    if dtype.kind == "b":
        return "i1", {"dtype": "bool"}
    if dtype == np.float16:
        return "f4", {}
    if dtype.kind in "mM":
        unit, count = np.datetime_data(dtype)
        if count == 1 and unit in _TIME_UNITS:
            if dtype.kind == "m":
                restored = "s" if unit in ("D", "h", "m") else unit  # xarray has none coarser.
                return "i8", {"units": _TIME_UNITS[unit], "dtype": f"timedelta64[{restored}]"}
            units = f"{_TIME_UNITS[unit]} since 1970-01-01"
            return "i8", {"units": units, "calendar": "proleptic_gregorian"}
    elif dtype.names or dtype.kind == "c" or (dtype.kind in "iuf" and dtype.itemsize <= 8):
        return dtype, {}
    raise ValueError(f"netCDF has no type for {variable.path!r} ({dtype}); export to *.zarr")


def _set_attrs(owner: Any, attrs: dict[str, Any], storage: dict[str, Any]) -> None:
    """Text is written as its file had it, or else as characters, which every tool reads."""
    for name, value in _without_reserved(attrs).items():
        if not _is_storable(value):
            value = json.dumps(value, default=lambda numpy_value: numpy_value.tolist())
        if not isinstance(value, str):
            owner.setncatts({name: value})  # Unlike `setncattr`, this takes `_FillValue`.
        elif (raw := storage.get("texts", {}).get(name, value.encode())) is None:
            owner.setncattr_string(name, value)
        else:
            is_unchanged = raw.decode(errors="replace").replace("\0", "") == value
            _libnetcdf.put_text(owner, name, raw if is_unchanged else value.encode())


def _without_reserved(attrs: dict[str, Any]) -> dict[str, Any]:
    """A classic file or a Zarr store may have such names. They get an underscore at their end."""
    renamed = {}
    for given, value in attrs.items():
        name = given
        while given in _RESERVED and name in attrs:
            name += "_"
        if name != given:
            warnings.warn(f"netCDF reserves {given!r}, so the file has {name!r}", stacklevel=1)
        renamed[name] = value
    return renamed


def _is_storable(value: Any) -> bool:
    try:
        array = np.asarray(value)
    except ValueError:
        return False
    return array.dtype.kind in "iufSUV" and array.ndim <= 1
