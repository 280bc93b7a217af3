"""Reading, with h5py, an HDF5 file whose dimension scales do not fit netCDF's model.

In HDF5 a scale may have any shape, lie in any group, or be missing on some axes. libnetcdf then
cuts or pads the datasets, raises, or crashes. Here each dataset keeps its own shape, and an axis is
named after its scale only if that fits it.
"""

import contextlib
import itertools
import posixpath
import warnings
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import h5py
import numpy as np

from saltpan._advice import option
from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan.transfer._chunked import Chunked
from saltpan.transfer._copying import fixed_width
from saltpan.transfer._hdf5 import RENAMED

_OF_SCALES = {"CLASS", "NAME", "REFERENCE_LIST"}
_HIDDEN = {"DIMENSION_LIST", "_Netcdf4Dimid", "_Netcdf4Coordinates", "_NCProperties", "_nc3_strict"}
_NO_VARIABLE = "This is a netCDF dimension but not a netCDF variable."

_Lock = AbstractContextManager[Any]


class _Raw:
    """A dataset of an open file, for use by any thread."""

    def __init__(self, dataset: Any, path: str, lock: _Lock) -> None:
        group, name = posixpath.split(f"/{path}")
        self.place, self._lock = (group, name, -1), lock
        self._dataset = dataset.asstr("utf-8") if dataset.dtype.kind == "O" else dataset

    def __getitem__(self, tile: Any) -> Any:
        with self._lock:
            return np.asarray(self._dataset[tile])


def describe(
    path: Path, drop: Collection[str], stack: contextlib.ExitStack, lock: _Lock
) -> Dataset:
    """The dataset in a file, which stays open with the `stack`. The caller holds HDF5's `lock`."""
    file = h5py.File(path, "r", rdcc_nbytes=0)

    def close() -> None:
        with lock:
            file.close()

    stack.callback(close)
    members = dict(_walk(path, file, "", drop))
    groups = {at: GroupMetadata(_attrs(it)) for at, it in members.items() if _is_group(it)}
    datasets = {at: it for at, it in members.items() if at not in groups}
    axes, dataset = _Axes(groups, datasets), Dataset([], groups)
    dropped = []
    for stored, each in datasets.items():
        group, _, last = stored.rpartition("/")
        name = posixpath.join(group, last.removeprefix(RENAMED))
        if _only_names_an_axis(each):
            continue
        if name in drop:
            dropped.append((name, axes.of(group, each), _attrs(each)))
        elif why := _problem(each):
            raise ValueError(f"{name!r} of {path} {why}; pass {option('--drop', name)}")
        else:
            dataset.variables.append(_variable(name, each, axes.of(group, each), lock))
    for name, dims, attrs in dropped:
        dataset.note_dropped(name, dims, attrs)
    return dataset


def _is_group(member: Any) -> bool:
    return isinstance(member, h5py.Group)


def _walk(
    path: Path, group: Any, at: str, drop: Collection[str], above: tuple[Any, ...] = ()
) -> Iterator[tuple[str, Any]]:
    yield at, group
    for name in group:
        inner, member = posixpath.join(at, name), group.get(name)
        if member is None or (_is_group(member) and member in (*above, group)):
            if inner not in drop:
                why = "is a link that is broken or leads in a circle"
                raise ValueError(f"{inner!r} of {path} {why}; pass {option('--drop', inner)}")
        elif _is_group(member):
            yield from _walk(path, member, inner, drop, (*above, group))
        elif isinstance(member, h5py.Dataset):
            yield inner, member


def _only_names_an_axis(dataset: Any) -> bool:
    if not dataset.is_scale:
        return False
    has_no_value = not dataset.shape and not dataset.id.get_storage_size()
    return has_no_value or str(_value(dataset.attrs.get("NAME", ""))).startswith(_NO_VARIABLE)


def _problem(dataset: Any) -> str | None:
    if dataset.shape is None:
        return "has a null dataspace, and so no values"
    if dataset.is_scale and not dataset.shape and "REFERENCE_LIST" in dataset.attrs:
        return "is one value, and also the scale of an axis"
    dtype = dataset.dtype
    is_odd_float = dtype.kind == "f" and dtype.itemsize not in (4, 8)
    if not h5py.check_string_dtype(dtype) and (dtype.hasobject or dtype.shape or is_odd_float):
        return "is ragged, or has an HDF5 type that netCDF lacks"
    return None


class _Axes:
    """Names the axes of datasets, and gives the groups those dimensions."""

    def __init__(self, groups: dict[str, GroupMetadata], datasets: dict[str, Any]) -> None:
        self._groups, self._invented = groups, itertools.count()
        self._scales = {at: it for at, it in datasets.items() if it.is_scale}
        self._paths = {it: at for at, it in reversed(self._scales.items())}
        self._unnamed: dict[tuple[str, int], list[str]] = {}
        self._users: dict[tuple[str, str], Any] = {}
        for at, scale in self._scales.items():
            if scale.ndim == 1:
                self._named(posixpath.dirname(at), scale, len(scale))

    def of(self, group: str, dataset: Any) -> tuple[str, ...]:
        """Those of a dataset in this group."""
        dims: list[str] = []
        for axis, length in enumerate(dataset.shape or ()):
            scales = [dataset] if dataset.is_scale else _scales_of(dataset, axis)
            names = (self._named(group, it, length) for it in scales if it in self._paths)
            dims.append(next(filter(None, names), None) or self._invent(group, length, dims))
        return tuple(dims)

    def _named(self, group: str, scale: Any, length: int) -> str | None:
        """The scale's name, if it fits the axis, and that name means nothing else in the group."""
        home, name = posixpath.split(self._paths[scale])
        if scale.shape not in (None, (), (length,)):
            return None
        if not f"{group}/".startswith(f"{home}/".lstrip("/")):
            home = group
        for at in _outwards(group):
            if self._users.get((at, name), scale) != scale:
                return None
            if at == home and self._groups[at].dims.setdefault(name, length) == length:
                self._users[at, name] = scale
                if scale.shape and scale.maxshape == (None,):
                    unlimited = self._groups[at].unlimited
                    unlimited += [name] * (name not in unlimited)
                return name
        return None

    def _invent(self, group: str, length: int, taken: Collection[str]) -> str:
        """As libnetcdf does, a group's unnamed axes of one length share a dimension."""
        known = self._unnamed.setdefault((group, length), [])
        if (name := next((it for it in known if it not in taken), None)) is None:
            used = {dim for it in self._groups.values() for dim in it.dims}
            name = next(it for n in self._invented if (it := f"phony_dim_{n}") not in used)
            self._groups[group].dims[name] = length
            known.append(name)
        return name


def _outwards(group: str) -> list[str]:
    return [group, *_outwards(posixpath.dirname(group))] if group else [""]


def _scales_of(dataset: Any, axis: int) -> list[Any]:
    """A dataset that was copied from another file may refer to scales that are not here."""
    try:
        return [dataset.file[it] for it in dataset.attrs["DIMENSION_LIST"][axis]]
    except (IndexError, KeyError, OSError, TypeError, ValueError):
        return []


def _variable(path: str, dataset: Any, dims: tuple[str, ...], lock: _Lock) -> Variable:
    data = Chunked(_Raw(dataset, path, lock), dataset.shape, dataset.chunks and [*dataset.chunks])
    storage: dict[str, Any] = {"chunks": data.chunks}
    if dataset.dtype.kind == "O":
        dtype = fixed_width(data, dataset.shape)
    else:
        dtype = np.dtype(dataset.dtype.descr if dataset.dtype.names else dataset.dtype.str)
    if labels := h5py.check_enum_dtype(dataset.dtype):
        storage["enum"] = {name: int(value) for name, value in labels.items()}
    if dtype.kind in "iu" and dtype.itemsize == 1:
        storage["is_prefilled"] = False
    if dataset.compression == "gzip":
        storage["zlib"] = {"complevel": dataset.compression_opts, "shuffle": dataset.shuffle}
    return Variable(path, dims, dataset.shape, dtype, _attrs(dataset), data, storage)


def _attrs(owner: Any) -> dict[str, Any]:
    attrs, hidden = {}, _HIDDEN | (_OF_SCALES if getattr(owner, "is_scale", False) else set())
    for name in (it for it in owner.attrs if it not in hidden):
        if (value := _value(owner.attrs[name])) is None:
            problem = f"the attribute {name!r} of {owner.name!r} holds neither numbers nor text"
            warnings.warn(f"{problem}, and is left out", stacklevel=1)
        else:
            attrs[name] = value
    return attrs


def _value(stored: Any) -> Any:
    """As netCDF4 would give it, or None if it has no such form."""
    if isinstance(stored, h5py.Empty):
        return "" if stored.dtype.kind in "SO" else np.zeros(0, stored.dtype.str)
    values = np.asarray(stored)
    if values.dtype.kind in "biufc":
        values = values.astype(values.dtype.newbyteorder("=").str)
        return values.flat[0] if values.size == 1 else values
    items = values.ravel().tolist()
    texts = [it.decode(errors="replace") if isinstance(it, bytes) else it for it in items]
    if values.dtype.kind == "V" or not all(isinstance(it, str) for it in texts):
        return None
    return texts[0] if len(texts) == 1 else texts
