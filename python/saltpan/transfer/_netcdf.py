"""Reading netCDF files."""

import contextlib
import math
import re
import threading
import warnings
from collections import Counter
from collections.abc import Collection, Iterator
from functools import cached_property
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from saltpan._advice import option
from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan._encoding import encode_element
from saltpan.transfer import (
    _classic,
    _foreign_types,
    _hdf5,
    _kinds,
    _libnetcdf,
    _plain_hdf5,
    _scales,
    _sharing,
    _virtual,
)
from saltpan.transfer._chunked import Chunked
from saltpan.transfer._copying import MissingFilter, fixed_width

_LIBRARY = threading.RLock()
"""libnetcdf is not thread-safe. The pool's side of a copy still runs in parallel."""
_HANDLES: dict[object, tuple[Any, str]] = {}
_USERS = Counter[object]()
_MANY_CHUNKS = 4096
"""The index of more would take over a megabyte in HDF5's cache, in each file that is open."""


class _Raw:
    """A variable of an open file, with no masking or scaling, for use by any thread."""

    def __init__(self, variable: Any) -> None:
        variable.set_auto_maskandscale(False)
        variable.set_auto_chartostring(False)
        chunking = variable.chunking()
        self.chunks = chunking if isinstance(chunking, list) else None
        self._unlimited = [n for n, dim in enumerate(variable.get_dims()) if dim.isunlimited()]
        # To resize a cache, libnetcdf reopens the HDF5 dataset that has the variable's name. That
        # may be a dimension's empty one, which would then be read and written in its place.
        is_safe_to_reopen = variable.name not in variable.group().dimensions
        if self.chunks and is_safe_to_reopen and not any(self._unlimited):
            # Tiles are whole chunks, so the cache (tens of MiB for each variable) would never hit.
            variable.set_var_chunk_cache(size=1)
        self._variable = variable

    @property
    def place(self) -> tuple[str, str, int]:
        """Its group's path, name and number in the file, whatever it has been renamed to."""
        with _LIBRARY:
            return self._variable.group().path, self._variable.name, self._variable._varid

    def __getitem__(self, tile: Any) -> Any:
        try:
            with _LIBRARY:
                return self._read_by_lines(tile) if any(self._unlimited) else self._read(tile)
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

    @cached_property
    def _fill(self) -> Any:
        """What marks an unwritten element."""
        dtype = self._variable.dtype.newbyteorder("=")
        if dtype.kind not in "iuf":
            return np.zeros((), dtype)
        with contextlib.suppress(
            AttributeError, TypeError, ValueError
        ):  # It may have none that fits.
            return np.frombuffer(encode_element(self._variable._FillValue, dtype), dtype)[0]
        return dtype.type(netCDF4.default_fillvals[dtype.str[1:]])

    def _read(self, tile: Any) -> Any:
        if self._variable.dtype is str:
            return self._variable[tile]
        return _libnetcdf.get_values(self._variable, self._spans(tile), self._fill)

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
        values = self._read(tile)
        for index in np.ndindex(*(len(spans[axis]) for axis in axes)):
            source, target = list(tile), [slice(None)] * len(tile)
            for axis, at in zip(axes, index, strict=True):
                source[axis] = slice(spans[axis][at], spans[axis][at] + 1)
                target[axis] = slice(at, at + 1)
            values[tuple(target)] = self._read(tuple(source))
        return values


@contextlib.contextmanager
def reading(path: Path, drop: Collection[str]) -> Iterator[Dataset]:
    """The dataset in a file."""
    with contextlib.ExitStack() as stack:
        with _LIBRARY:
            try:
                dataset = _describe(path, drop, stack)
            except _scales.IrregularError:
                stack.close()
                dataset = _describe_irregular(path, drop, stack)
        yield dataset


def _describe_irregular(path: Path, drop: Collection[str], stack: contextlib.ExitStack) -> Dataset:
    from saltpan.transfer import _irregular_hdf5  # h5py takes memory once it is imported.

    dataset = _irregular_hdf5.describe(path, drop, stack, _LIBRARY)
    names = [each.path for each in dataset.variables]
    virtual, dataset.reaches_other_files = _virtual.stored_elsewhere(path, names)
    stack.enter_context(_with_their_sources(path, virtual))
    return dataset


def _close(file: Any) -> None:
    with _LIBRARY:
        file.close()


@contextlib.contextmanager
def _one_handle(path: Path) -> Iterator[tuple[Any, str]]:
    """The open file, and netCDF4's warnings. Threads share it: two handles can crash on strings."""
    stat = path.stat()
    key = path.absolute(), stat.st_ino, stat.st_size, stat.st_ctime_ns
    with _LIBRARY:
        if key not in _HANDLES:
            with warnings.catch_warnings(record=True, action="always") as skipped:
                _HANDLES[key] = _open(path), "\n".join(map(str, skipped))
        _USERS[key] += 1
    try:
        yield _HANDLES[key]
    finally:
        with _LIBRARY:
            _USERS[key] -= 1
            if not _USERS[key]:
                del _USERS[key]
                _HANDLES.pop(key)[0].close()


def _describe(path: Path, drop: Collection[str], stack: contextlib.ExitStack) -> Dataset:
    others = _sharing.open_modes(path)
    file, skipped = stack.enter_context(_one_handle(path))
    if file.data_model.startswith("NETCDF3") and _classic.is_truncated(path):
        raise OSError(f"{str(path)!r} is truncated: its header describes more; copy it again")
    groups = {group.path.strip("/"): group for group in _walk(file)}
    found = {
        f"{at}/{name}".lstrip("/"): variable
        for at, group in groups.items()
        for name, variable in group.variables.items()
    }
    # netCDF4 leaves out a variable whose type it cannot read, and only warns of that.
    unreadable = re.findall(r"variable '(.*)' has unsupported", skipped)
    problems = dict.fromkeys(unreadable, "has a type that netCDF4 cannot read")
    problems |= {name: why for name, each in found.items() if (why := _problem(each))}
    if file.disk_format == "HDF5":
        _scales.check_shapes(path, {at: it for at, it in found.items() if at not in problems})
        foreign = _foreign_types.problems(path, groups)
        problems |= {
            at: why for at, why in foreign if at.rpartition("/")[2] not in unreadable or at in found
        }
    for name in problems.keys() - set(drop):
        raise ValueError(f"{name!r} of {path} {problems[name]}; pass {option('--drop', name)}")
    kept = {name: each for name, each in found.items() if name not in drop}
    if file.disk_format == "HDF5":
        virtual, reaches_other_files = _virtual.stored_elsewhere(path, kept)
        stack.enter_context(_with_their_sources(path, virtual))
        strings = {at: it for at, it in kept.items() if it.dtype is str and at not in virtual}
        if _sharing.is_unsafe(strings.values(), others):
            stack.callback(_close, private := _sharing.open_privately(path, others))
            kept |= {name: private[name] for name in strings}
    dataset = Dataset(
        [_variable(name, each) for name, each in kept.items()],
        {at: _group(group) for at, group in groups.items()},
    )
    if file.disk_format == "HDF5":
        _plain_hdf5.mark(path, dataset)
        if sum(map(_count_chunks, dataset.variables)) > _MANY_CHUNKS:
            with _hdf5.File(path) as same:
                same.shrink_cache()
        dataset.reaches_other_files = reaches_other_files
    for name in (each for each in drop if each in found):
        dataset.note_dropped(name, found[name].dimensions, _readable_attrs(found[name]))
    return dataset


def _count_chunks(variable: Variable) -> int:
    lengths = zip(variable.shape, variable.data.chunks or (), strict=False)
    return math.prod(math.ceil(whole / chunk) for whole, chunk in lengths)


@contextlib.contextmanager
def _with_their_sources(path: Path, virtual: dict[str, str]) -> Iterator[None]:
    """Raises unless these variables have all their sources, before and after the block."""

    def check() -> None:
        for name, dataset in virtual.items():
            with _LIBRARY:
                if why := _virtual.problem(path, dataset):
                    raise OSError(
                        f"{name!r} of {path} {why}; mend that, or pass {option('--drop', name)}"
                    )

    check()
    yield
    check()


def _readable_attrs(variable: Any) -> dict[str, Any]:
    """The others may be why it is left out."""
    attrs = {}
    for name in variable.ncattrs():
        with contextlib.suppress(AttributeError, KeyError, UnicodeError):
            attrs[name] = variable.getncattr(name)
    return attrs


def _open(path: Path) -> Any:
    """By its path and never from memory, since HDF5 looks beside it for the files that it names."""
    if not _kinds.is_classic(path):
        _scales.check_before_opening(path)
    file = netCDF4.Dataset.__new__(netCDF4.Dataset)
    try:
        netCDF4.Dataset.__init__(file, path)
        return file
    except AttributeError as error:  # It finds no dimension for an axis, and leaves the file open.
        file.close()
        raise _scales.IrregularError from error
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
