"""Reading and writing netCDF files."""

import contextlib
import json
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from saltpan._dataset import Dataset, Group, Variable
from saltpan.transfer._copying import fixed_width

_LIBRARY = threading.Lock()
"""libnetcdf is not thread-safe. The pool's side of a copy still runs in parallel."""

_TIME_UNITS = {
    "D": "days",
    "h": "hours",
    "m": "minutes",
    "s": "seconds",
    "ms": "milliseconds",
    "us": "microseconds",
    "ns": "nanoseconds",
}


class _Raw:
    """A variable of an open file, with no masking or scaling, for use by any thread."""

    def __init__(self, variable: Any) -> None:
        variable.set_auto_maskandscale(False)
        variable.set_auto_chartostring(False)
        chunking = variable.chunking()
        self.chunks = chunking if isinstance(chunking, list) else None
        if self.chunks:
            # Tiles are whole chunks, so the cache (tens of MiB for each variable) would never hit.
            variable.set_var_chunk_cache(size=1)
        self._variable = variable

    def __getitem__(self, tile: Any) -> Any:
        with _LIBRARY:
            return self._variable[tile]

    def __setitem__(self, tile: Any, values: Any) -> None:
        is_text = self._variable.dtype is str
        if is_text:
            values = values.astype(str).astype(object)
        elif values.dtype.names:
            # A string field is an array of letters in the file. A cast would repeat its first.
            compound = self._variable.datatype
            values = values.astype(compound.dtype_view).view(compound.dtype)
        else:
            values = values.astype(self._variable.dtype)
        with _LIBRARY:
            self._variable[tile] = values[()] if is_text else values


@contextlib.contextmanager
def reading(path: Path) -> Iterator[Dataset]:
    """The dataset in a file."""
    try:
        file = netCDF4.Dataset(path)
    except OSError as error:
        raise OSError(
            f"cannot open {str(path)!r} as netCDF ({error.strerror}); check that it is a whole "
            "netCDF file, or give a Zarr store's directory"
        ) from None
    with file:
        if file.data_model.startswith("NETCDF3") and path.stat().st_size < _least_bytes(file):
            raise OSError(f"{str(path)!r} is truncated: its header describes more; copy it again")
        groups = {group.path.strip("/"): group for group in _walk(file)}
        yield Dataset(
            [_variable(at, each) for at in groups for each in groups[at].variables.values()],
            {at: _group(group) for at, group in groups.items()},
        )


def _walk(group: Any) -> Iterator[Any]:
    yield group
    for child in group.groups.values():
        yield from _walk(child)


def _attrs(owner: Any) -> dict[str, Any]:
    return {name: owner.getncattr(name) for name in owner.ncattrs()}


def _group(group: Any) -> Group:
    dims = group.dimensions
    unlimited = [name for name, dim in dims.items() if dim.isunlimited()]
    return Group(_attrs(group), {name: len(dim) for name, dim in dims.items()}, unlimited)


def _variable(group: str, variable: Any) -> Variable:
    path, data = f"{group}/{variable.name}".lstrip("/"), _Raw(variable)
    if variable.dtype is str:
        dtype = fixed_width(data, variable.shape)
    elif isinstance(variable.datatype, netCDF4.VLType):
        raise ValueError(f"variable {path!r} is ragged, which an array cannot be; drop or pad it")
    else:
        dtype = variable.dtype
    filters = variable.filters() or {}
    storage: dict[str, Any] = {"chunks": data.chunks}
    if filters.get("zlib"):
        storage["zlib"] = {name: filters[name] for name in ("complevel", "shuffle")}
    attrs = _attrs(variable)
    return Variable(path, variable.dimensions, variable.shape, dtype, attrs, data, storage)


def _least_bytes(file: Any) -> int:
    """How long a classic file must be. The library would read zeros past the end of a short one."""
    word = 8 if file.data_model == "NETCDF3_64BIT_DATA" else 4
    offset = 4 if file.data_model == "NETCDF3_CLASSIC" else 8
    list_head = 4 + word

    def counted(value: Any) -> int:
        size = len(value) if isinstance(value, str | bytes) else int(np.asarray(value).nbytes)
        return word + (size + 3) // 4 * 4

    def attrs(owner: Any) -> int:
        return list_head + sum(counted(key) + 4 + counted(v) for key, v in _attrs(owner).items())

    total = 4 + word + 2 * list_head + attrs(file)
    total += sum(counted(name) + word for name in file.dimensions)
    for name, variable in file.variables.items():
        total += counted(name) + word * (variable.ndim + 2) + attrs(variable) + 4 + offset
        total += int(variable.size) * variable.dtype.itemsize
    return total


@contextlib.contextmanager
def writing(path: Path, dataset: Dataset) -> Iterator[list[_Raw]]:
    """A new file laid out for a dataset, and where each variable's values go."""
    with netCDF4.Dataset(path, "w", auto_complex=True) as file:
        file.set_fill_off()
        for at, group in dataset.groups.items():
            _group_at(file, at).setncatts(_storable(group.attrs))
        dims = dataset.named_dims()
        _create_dimensions(file, dataset, dims)
        yield [_create(file, variable, dims[variable.path]) for variable in dataset.variables]


def _group_at(file: Any, path: str) -> Any:
    return file.createGroup(path) if path else file


def _create_dimensions(file: Any, dataset: Dataset, dims: dict[str, tuple[str, ...]]) -> None:
    lengths = {(at, n): size for at, g in dataset.groups.items() for n, size in g.dims.items()}
    for variable in dataset.variables:
        for dim, length in zip(dims[variable.path], variable.shape, strict=True):
            home = variable.group
            while home and (home, dim) not in lengths:
                home = home.rpartition("/")[0]
            # The variable decides: it may have grown since it was imported.
            if lengths.get((home, dim)) != length:
                lengths[variable.group, dim] = length
    for (at, dim), length in lengths.items():
        unlimited = dim in dataset.groups.get(at, Group()).unlimited
        _group_at(file, at).createDimension(dim, None if unlimited else length)


def _create(file: Any, variable: Variable, dims: tuple[str, ...]) -> _Raw:
    group, name = _group_at(file, variable.group), variable.path.rpartition("/")[2]
    datatype, attrs = _storable_type(variable)
    attrs |= variable.attrs
    if variable.dtype.kind == "b":
        attrs.pop("_FillValue", None)  # xarray would read what it masks as True.
    if variable.dtype.names:
        datatype = group.createCompoundType(datatype, f"{name}_type")
    chunks = variable.storage.get("chunks")
    zlib = variable.storage.get("zlib")
    created = group.createVariable(
        name,
        datatype,
        dims,
        fill_value=attrs.pop("_FillValue", None),
        chunksizes=chunks
        and [max(1, min(pair)) for pair in zip(chunks, variable.shape, strict=True)],
        **({"compression": "zlib", **zlib} if zlib else {}),
    )
    created.setncatts(_storable(attrs))
    return _Raw(created)


def _storable_type(variable: Variable) -> tuple[Any, dict[str, Any]]:
    """The nearest type that netCDF has, and attributes from which xarray restores the real one."""
    dtype = variable.dtype.newbyteorder("=")
    if dtype.kind == "U" or (dtype.kind == "S" and dtype.itemsize > 1):
        return str, {}
    if dtype.kind == "b":
        return "i1", {"dtype": "bool"}
    if dtype == np.float16:
        return "f4", {}
    if dtype.kind in "mM":
        unit, count = np.datetime_data(dtype)
        if count == 1 and unit in _TIME_UNITS:
            since = " since 1970-01-01" * (dtype.kind == "M")
            return "i8", {"units": _TIME_UNITS[unit] + since}
    elif dtype.names or dtype.kind in "Sc" or (dtype.kind in "iuf" and dtype.itemsize <= 8):
        return dtype, {}
    raise ValueError(f"netCDF has no type for {variable.path!r} ({dtype}); export to *.zarr")


def _storable(attrs: dict[str, Any]) -> dict[str, Any]:
    """Attributes that netCDF has no type for are written as JSON text."""

    def convert(value: Any) -> Any:
        with contextlib.suppress(ValueError):
            array = np.asarray(value)
            if array.dtype.kind in "iufSUV" and array.ndim <= 1:
                return value
        return json.dumps(value, default=lambda numpy_value: numpy_value.tolist())

    return {name: convert(value) for name, value in attrs.items()}
