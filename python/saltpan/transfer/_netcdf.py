"""Reading and writing netCDF files."""

import contextlib
import fcntl
import json
import math
import mmap
import re
import threading
import warnings
from collections.abc import Collection, Iterator
from functools import cached_property
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan.transfer import _classic, _kinds, _libnetcdf
from saltpan.transfer._chunked import Chunked
from saltpan.transfer._coding import CONVERTIBLE
from saltpan.transfer._copying import MissingFilter, fixed_width, write_back

_LIBRARY = threading.RLock()
"""libnetcdf is not thread-safe. The pool's side of a copy still runs in parallel."""

_MOST_MAPPED_BYTES = 32 << 20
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


class _Raw:
    """A variable of an open file, with no masking or scaling, for use by any thread."""

    def __init__(self, variable: Any, written: Path | None = None) -> None:
        variable.set_auto_maskandscale(False)
        variable.set_auto_chartostring(False)
        chunking = variable.chunking()
        self.chunks = chunking if isinstance(chunking, list) else None
        self._unlimited = [n for n, dim in enumerate(variable.get_dims()) if dim.isunlimited()]
        if self.chunks and not any(self._unlimited):
            # Tiles are whole chunks, so the cache (tens of MiB for each variable) would never hit.
            variable.set_var_chunk_cache(size=1)
        self._variable, self._name, self._written = variable, variable.name, written

    def __getitem__(self, tile: Any) -> Any:
        try:
            with _LIBRARY:
                if any(self._unlimited):
                    return self._read_by_lines(tile)
                if isinstance(dtype := self._variable.datatype, np.dtype) and dtype.kind in "iuf":
                    return _libnetcdf.get_numbers(self._variable, self._spans(tile), dtype)
                return self._variable[tile]
        except RuntimeError as error:
            if "undefined filter" not in str(error):  # netCDF4 drops the library's number.
                raise
            raise MissingFilter(
                "its HDF5 filter, which `ncdump -hs` shows, has no plug-in here; name a folder "
                "that has one in HDF5_PLUGIN_PATH, or import a copy that is compressed with zlib"
            ) from None

    @cached_property
    def shape(self) -> tuple[int, ...]:
        """That of a file which is read. HDF5 must ask every variable for an unlimited length."""
        return tuple(self._variable.shape)

    def _spans(self, tile: Any) -> list[range]:
        parts = (*(() if tile is ... else tile), *[slice(None)] * len(self.shape))
        return [range(length)[part] for length, part in zip(self.shape, parts, strict=False)]

    def _read_by_lines(self, tile: Any) -> Any:
        """Read with one index either of every unlimited axis, or of all axes before the last.

        A variable may have stored less than an unlimited dimension's length. libnetcdf (4.10) then
        packs what there is at the start of the result, which is right only along the first axis.
        """
        spans = self._spans(tile)
        tile = tuple(slice(each.start, each.stop) for each in spans)
        choices = (self._unlimited, list(range(self._unlimited[-1])))
        axes = min(choices, key=lambda axes: math.prod(len(spans[axis]) for axis in axes))
        values = self._variable[tile]
        for index in np.ndindex(*(len(spans[axis]) for axis in axes)):
            source, target = list(tile), [slice(None)] * len(tile)
            for axis, at in zip(axes, index, strict=True):
                source[axis] = slice(spans[axis][at], spans[axis][at] + 1)
                target[axis] = slice(at, at + 1)
            values[tuple(target)] = self._variable[tuple(source)]
        return values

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
        if self._written:
            write_back(self._written)


@contextlib.contextmanager
def reading(path: Path, drop: Collection[str]) -> Iterator[Dataset]:
    """The dataset in a file."""
    with contextlib.ExitStack() as stack:
        with _LIBRARY:
            dataset = _describe(path, drop, stack)
        yield dataset


def _close(file: Any) -> None:
    with _LIBRARY:
        file.close()


def _describe(path: Path, drop: Collection[str], stack: contextlib.ExitStack) -> Dataset:
    with warnings.catch_warnings(record=True, action="always") as skipped:
        stack.callback(_close, file := _open(path))
    if file.data_model.startswith("NETCDF3") and _classic.is_truncated(path):
        raise OSError(f"{str(path)!r} is truncated: its header describes more; copy it again")
    groups = {group.path.strip("/"): group for group in _walk(file)}
    found = {
        f"{at}/{name}".lstrip("/"): variable
        for at, group in groups.items()
        for name, variable in group.variables.items()
    }
    # netCDF4 leaves out a variable whose type it cannot read, and only warns of that.
    unreadable = re.findall(r"variable '(.*)' has unsupported", "\n".join(map(str, skipped)))
    problems = dict.fromkeys(unreadable, "has a type that netCDF4 cannot read")
    problems |= {name: why for name, each in found.items() if (why := _problem(each))}
    for name in problems.keys() - set(drop):
        raise ValueError(f"{name!r} of {path} {problems[name]}; pass `--drop {name}`")
    dataset = Dataset(
        [_variable(name, each) for name, each in found.items() if name not in drop],
        {at: _group(group) for at, group in groups.items()},
    )
    dataset.hand_down_units({name: _inheritable(found[name]) for name in drop if name in found})
    return dataset


def _inheritable(variable: Any) -> dict[str, Any]:
    """Its other attributes may be why it is left out."""
    names = {"bounds", "climatology", "units", "calendar"}.intersection(variable.ncattrs())
    return {name: variable.getncattr(name) for name in names}


def _open(path: Path) -> Any:
    """The library reads 4 MiB of a path to learn its format: most of a small file's cost."""
    try:
        with contextlib.suppress(OSError, ValueError), open(path, "rb") as raw:
            if raw.read(4) == b"\x89HDF" and path.stat().st_size <= _MOST_MAPPED_BYTES:
                # The library takes no lock on memory. If a writer has one, it judges by the path.
                fcntl.flock(raw, fcntl.LOCK_SH | fcntl.LOCK_NB)
                fcntl.flock(raw, fcntl.LOCK_UN)
                mapped = mmap.mmap(raw.fileno(), 0, prot=mmap.PROT_READ)
                return netCDF4.Dataset(path.name, memory=mapped)
        return netCDF4.Dataset(path)
    except OSError as error:
        if why := _kinds.what_else(path):
            raise OSError(f"cannot open {str(path)!r} as netCDF: it {why}") from None
        raise OSError(
            f"cannot open {str(path)!r} as netCDF ({error.strerror}); check that it is a whole "
            "netCDF file that no program is writing, or give a Zarr store's directory"
        ) from None


def _problem(variable: Any) -> str | None:
    if isinstance(variable.datatype, netCDF4.VLType) and variable.dtype is not str:
        return "is ragged, which an array cannot be"
    if variable.group().parent is not None and _libnetcdf.has_hidden_dimension(variable):
        return "has an outer dimension that its group hides, which netCDF4 would misread"
    return None


def _walk(group: Any) -> Iterator[Any]:
    yield group
    for child in group.groups.values():
        yield from _walk(child)


def _outwards(group: Any) -> list[Any]:
    return [] if group is None else [group, *_outwards(group.parent)]


def _attrs(owner: Any) -> dict[str, Any]:
    return {name: owner.getncattr(name) for name in owner.ncattrs()}


def _group(group: Any) -> GroupMetadata:
    dims = group.dimensions
    unlimited = [name for name, dim in dims.items() if dim.isunlimited()]
    attrs, lengths = _attrs(group), {name: len(dim) for name, dim in dims.items()}
    return GroupMetadata(attrs, lengths, unlimited, _storage(group, attrs))


def _storage(owner: Any, attrs: dict[str, Any]) -> dict[str, Any]:
    """What the file has for text attributes, where that is not their UTF-8 as characters."""
    texts = {name: _libnetcdf.get_text(owner, name) for name in attrs if type(attrs[name]) is str}
    unusual = {name: raw for name, raw in texts.items() if raw != attrs[name].encode()}
    return {"texts": unusual} if unusual else {}


def _variable(path: str, variable: Any) -> Variable:
    raw, attrs = _Raw(variable), _attrs(variable)
    data = Chunked(raw, raw.shape, raw.chunks)
    dtype = fixed_width(data, raw.shape) if variable.dtype is str else variable.dtype
    filters = variable.filters() or {}
    storage = {"chunks": data.chunks} | _storage(variable, attrs)
    if dtype.kind in "iu" and dtype.itemsize == 1:
        storage["is_prefilled"] = variable.get_fill_value() is not None
    if isinstance(kind := variable.datatype, netCDF4.EnumType | netCDF4.CompoundType):
        homes = [kind.name in it.enumtypes | it.cmptypes for it in _outwards(variable.group())]
        storage["type"] = {"name": kind.name, "levels_up": [*homes, True].index(True)}
    if isinstance(kind, netCDF4.EnumType):
        storage["enum"] = {name: int(value) for name, value in kind.enum_dict.items()}
    if filters.get("zlib"):
        storage["zlib"] = {name: filters[name] for name in ("complevel", "shuffle")}
    return Variable(path, variable.dimensions, raw.shape, dtype, attrs, data, storage)


@contextlib.contextmanager
def writing(path: Path, dataset: Dataset) -> Iterator[list[Chunked]]:
    """A new file laid out for a dataset, and where each variable's values go."""
    with contextlib.ExitStack() as stack:
        with _LIBRARY:
            stack.callback(_close, file := netCDF4.Dataset(path, "w", auto_complex=True))
            for at, group in dataset.groups.items():
                _set_attrs(_group_at(file, at), group.attrs, group.storage)
            dims = dataset.named_dims()
            _create_dimensions(file, dataset, dims)
            made = [(it, _Raw(_create(file, it, dims[it.path]), path)) for it in dataset.variables]
        yield [Chunked(raw, variable.shape, raw.chunks) for variable, raw in made]


def _group_at(file: Any, path: str) -> Any:
    return file.createGroup(path) if path else file


def _create_dimensions(file: Any, dataset: Dataset, dims: dict[str, tuple[str, ...]]) -> None:
    lengths = {(at, n): size for at, g in dataset.groups.items() for n, size in g.dims.items()}
    recorded, used = {dim for _, dim in lengths}, set()
    for each in dataset.variables:  # Zarr and xarray only say whose a dimension is by this.
        if dims[each.path] == (each.name,) and each.name not in recorded:
            lengths[each.group, each.name] = each.shape[0]
    for variable in sorted(dataset.variables, key=lambda each: each.path.count("/")):
        for dim, length in zip(dims[variable.path], variable.shape, strict=True):
            home = variable.group
            while home and (home, dim) not in lengths:
                home = home.rpartition("/")[0]
            # The first variable decides, since it may have grown since it was imported.
            is_free = (home, dim) in lengths and (home, dim) not in used
            if not is_free and lengths.get((home, dim)) != length:
                home = variable.group
            lengths[home, dim] = length
            used.add((home, dim))
    for (at, dim), length in lengths.items():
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
    chunks = variable.storage.get("chunks")
    chunks = chunks and [max(1, min(pair)) for pair in zip(chunks, variable.shape, strict=True)]
    if variable.dtype.kind == "S" and (width := variable.dtype.itemsize) > 1:
        # Bytes lie along one more dimension, as xarray writes them.
        dims, chunks = (*dims, f"string{width}"), chunks and [*chunks, width]
        while len(group.dimensions.get(dims[-1], range(width))) != width:
            dims = (*dims[:-1], f"{dims[-1]}_")
        if dims[-1] not in group.dimensions:
            group.createDimension(dims[-1], width)
        if len(fill or "") > 1:  # It could only be one letter.
            if attrs.setdefault("missing_value", fill) != fill:
                problem = "has two marks for missing text, and netCDF can keep only one"
                raise ValueError(f"{variable.path!r} {problem}; export to *.zarr")
            fill = None
    zlib = variable.storage.get("zlib")
    # Filling first would write everything twice. But netCDF4 masks a byte's default fill only then.
    (group.set_fill_on if variable.storage.get("is_prefilled") else group.set_fill_off)()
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
