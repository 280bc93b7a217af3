"""A dataset in the sense of netCDF, Zarr and xarray: a group of the pool, and all under it.

Each variable is the array `NAME/variable`, holding the raw values that a file would.
"""

from __future__ import annotations

import contextlib
import math
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _cf, _encoding, _native
from saltpan._access import STICKY, Info
from saltpan._receipt_tables import NOTE_KEY, ORIGIN_KEY
from saltpan.array import Array
from saltpan.errors import NotFound, PermissionDenied
from saltpan.pool import Pool
from saltpan.snapshot import Snapshot


@dataclass
class GroupMetadata:
    """A group's own attributes and dimensions."""

    attrs: dict[str, Any] = field(default_factory=dict)
    dims: dict[str, int] = field(default_factory=dict)
    unlimited: list[str] = field(default_factory=list)
    storage: dict[str, Any] = field(default_factory=dict)
    """How its file kept its attributes, for an export to do likewise."""

    @classmethod
    def of(cls, info: _native.GroupInfo) -> GroupMetadata:
        """That of a stored group."""
        layout = _encoding.decode_attrs(info.layout)
        dims, unlimited = layout.get("dims", {}), layout.get("unlimited", [])
        return cls(_encoding.decode_attrs(info.attrs), dims, unlimited, layout.get("storage", {}))

    def texts(self) -> tuple[str, str]:
        """The `attrs` and the `layout` that the catalog keeps."""
        layout = {"dims": self.dims, "unlimited": self.unlimited, "storage": self.storage}
        given = {key: value for key, value in layout.items() if value}
        return _encoding.encode_attrs(self.attrs), _encoding.encode_attrs(given)


@dataclass
class Variable:
    """A variable, wherever it is kept."""

    path: str
    """From the dataset's root, such as `temp` or `forecast/temp`."""
    dims: tuple[str, ...] | None
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    attrs: dict[str, Any]
    data: Any
    """Gives raw values for a tuple of slices."""
    storage: dict[str, Any] = field(default_factory=dict)
    """How its file kept it (`chunks`, compression), for an export to do likewise."""
    fill_value: Any = None
    """What a new array reads as until it is written, if not its attribute `_FillValue`."""
    scratch: bool = False
    handed_down: dict[str, Any] = field(default_factory=dict)
    """Those of its attributes that it has from a coordinate which was left out."""

    @property
    def group(self) -> str:
        """The path of its group; empty for the root."""
        return self.path.rpartition("/")[0]

    @property
    def name(self) -> str:
        """Its name within its group."""
        return self.path.rpartition("/")[2]

    @property
    def nbytes(self) -> int:
        """The size of its raw values."""
        return math.prod(self.shape) * self.dtype.itemsize

    def local_name(self, path: str) -> str:
        """What it calls something in its own group or in one above. Other paths stay."""
        group, _, name = path.rpartition("/")
        return name if self.path.startswith(f"{group}/") else path

    def axis(self, dim: object) -> int | None:
        """The axis that is this dimension, if it has one."""
        return next((axis for axis, name in enumerate(self.dims or ()) if name == dim), None)

    def with_length(self, axis: int, length: int) -> Variable:
        """The same description, with another length along one axis."""
        return replace(self, shape=(*self.shape[:axis], length, *self.shape[axis + 1 :]))

    def read(self, index: tuple[slice, ...]) -> NDArray[Any]:
        """Raw values, with strings at their fixed width."""
        return np.asarray(self.data[index or ...]).astype(self.dtype, copy=False)


@dataclass
class Dataset:
    """Variables in their order, and groups by their path."""

    variables: list[Variable]
    groups: dict[str, GroupMetadata]
    dropped: list[Variable] = field(default_factory=list)
    """The axes and attributes of those that its file has too, and that were left out."""
    reaches_other_files: bool = False
    """Whether its file may take values from files that it names, as HDF5 allows."""

    def bounded_by(self, variable: Variable) -> Variable | None:
        """The coordinate whose cells a variable gives the bounds of, if any."""
        return self._parents.get(variable.path)

    def attrs_in_force(self, variable: Variable) -> dict[str, Any]:
        """Its attributes and, if it is bounds, the units and calendar that it is read in."""
        coordinate = self.bounded_by(variable)
        return variable.attrs | _cf.units_and_calendar(
            variable.attrs, coordinate.attrs if coordinate else {}
        )

    def note_dropped(self, path: str, dims: tuple[str, ...] | None, attrs: dict[str, Any]) -> None:
        """Keep what a variable that was left out says of others. Its bounds get its units."""
        self.dropped.append(Variable(path, dims, (), np.dtype("V"), attrs, None))
        variables = {each.path: each for each in self.variables}
        names = [attrs.get(key) for key in _cf.BOUNDS]
        for name in (each for each in names if isinstance(each, str)):
            found = resolve(name, path.rpartition("/")[0], variables).lstrip("/")
            if bounds := variables.get(found):
                applying = _cf.units_and_calendar(bounds.attrs, attrs).items()
                bounds.handed_down |= {k: v for k, v in applying if k not in bounds.attrs}
                bounds.attrs.update(applying)

    @cached_property
    def _parents(self) -> dict[str, Variable]:
        paths = {each.path for each in self.variables}
        return {
            resolve(name, each.group, paths).lstrip("/"): each
            for each in self.variables
            for key in _cf.BOUNDS
            if isinstance(name := each.attrs.get(key), str)
        }

    def localise_names(self) -> None:
        """Undo a flat view: in `group`, a dimension or variable `group/x` is called `x`."""
        for variable in self.variables:
            for dim, length in zip(variable.dims or (), variable.shape, strict=False):
                if (name := variable.local_name(dim)) != dim:
                    group = self.groups.setdefault(dim.rpartition("/")[0], GroupMetadata())
                    group.dims[name] = length
            variable.dims = variable.dims and (*map(variable.local_name, variable.dims),)
            variable.attrs = _cf.renamed(variable.attrs, variable.local_name)

    def flat_dims(self) -> dict[str, tuple[str, ...]]:
        """Like `named_dims`, for one namespace: a group's own dimension is called `group/dim`."""
        named = self.named_dims()
        own = {_join(at, dim) for at, group in self.groups.items() for dim in group.dims}
        own |= {each.path for each in self.variables if each.name in named[each.path]}
        taken = {dim for dims in named.values() for dim in dims} | own | {*named}
        lengths: dict[str, int] = {}
        flat = {}
        for variable in self.variables:
            dims = [resolve(dim, variable.group, own) for dim in named[variable.path]]
            flat[variable.path] = tuple(
                dim if lengths.setdefault(dim, n) == n else _other_dim(dim, n, taken)
                for dim, n in zip(dims, variable.shape, strict=True)
            )
        return flat

    def dimensions(self) -> dict[tuple[str, str], int]:
        """The present length of each dimension, by the group that has it and by its name."""
        dims = self.named_dims()
        lengths = {(at, n): size for at, g in self.groups.items() for n, size in g.dims.items()}
        recorded, used = {dim for _, dim in lengths}, set()
        for each in self.variables:  # Zarr and xarray say whose a dimension is only by this.
            if dims[each.path] == (each.name,) and each.name not in recorded:
                lengths[each.group, each.name] = each.shape[0]
        for variable in sorted(self.variables, key=lambda each: each.path.count("/")):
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
        return lengths

    def named_dims(self) -> dict[str, tuple[str, ...]]:
        """Each variable's dimensions, by path, such that one name in one group has one length.

        Arrays need not name their axes, and one may have been appended to before its fellows.
        """
        taken = {name for each in self.variables for name in (each.name, *(each.dims or ()))}
        lengths: dict[tuple[str, str], int] = {}
        named = {}
        for variable in self.variables:
            wanted = variable.dims or [f"dim_{axis}" for axis in range(len(variable.shape))]
            named[variable.path] = tuple(
                dim
                if lengths.setdefault((variable.group, dim), n) == n
                else _other_dim(dim, n, taken)
                for dim, n in zip(wanted, variable.shape, strict=True)
            )
        return named


def _other_dim(dim: str, length: int, taken: Container[str]) -> str:
    """The name of a dimension's second length. One that is in use would bring its labels along."""
    name = f"{dim}_{length}"
    while name in taken:
        name += "_"
    return name


def resolve(name: str, group: str, paths: Container[str]) -> str:
    """What `name` means in `group`: the nearest of `paths` there or above, as netCDF looks."""
    while group and _join(group, name) not in paths:
        group = group.rpartition("/")[0]
    return _join(group, name)


def _join(group: str, name: str) -> str:
    return f"{group}/{name}" if group else name


def lineage(name: str) -> list[str]:
    """The names of the groups above a name, from the top down, and then the name itself."""
    return [*accumulate(name.split("/"), _join)]


def read(snapshot: Snapshot, name: str) -> Dataset:
    """The dataset that is a snapshot's group `name`, or its array of that name alone."""
    name = name.strip("/")
    arrays, start = snapshot.under(name), _join(name, "")
    groups = [it for at, it in snapshot.groups.items() if f"{at}/".startswith(start)]
    check_is_dataset(name, [each._describe() for each in arrays], groups)
    return from_nodes(name, arrays, groups)


def check_is_dataset(
    name: str, arrays: Sequence[_native.ArrayInfo], groups: Sequence[_native.GroupInfo]
) -> None:
    """Raises `PermissionDenied` if users who share only a folder have children in one group."""
    for group in (each for each in groups if each.unsettled):
        raise PermissionDenied(
            f"{group.name!r} mixed the arrays of several users when the pool was upgraded; ask an "
            "operator to move out what does not belong, and to settle it with `saltpan chmod`"
        )
    folders = {each.name for each in groups if each.mode & STICKY} | (set() if name else {""})
    firsts: dict[str, Info] = {}
    nodes: list[Info] = [*arrays, *groups]
    for node in nodes:
        parent = node.name.rpartition("/")[0]
        if parent in folders and (first := firsts.setdefault(parent, node)).owner != node.owner:
            raise PermissionDenied(
                f"{parent!r} is a folder of several users, and so not one dataset: {first.name!r} "
                f"belongs to uid {first.owner}, and {node.name!r} to uid {node.owner}; name one"
            )


def from_nodes(name: str, arrays: Iterable[Array], groups: Iterable[_native.GroupInfo]) -> Dataset:
    """The dataset made of these arrays and groups, which are called `name` or lie under it.

    As in netCDF, a group's own variables come before those of its subgroups.
    """
    name, by_name = name.strip("/"), {each.name: each for each in groups}

    def place(group: str) -> list[tuple[int, str]]:
        return [(by_name[at].position if at in by_name else 0, at) for at in lineage(group)]

    def path(full: str) -> str:
        return full[len(name) :].lstrip("/")

    described = [(each, each._describe()) for each in arrays]
    described.sort(key=lambda it: (place(it[1].name.rpartition("/")[0]), it[1].position))
    return Dataset(
        [_variable(path(it.name) or name.rpartition("/")[2], it, info) for it, info in described],
        {"": GroupMetadata()}
        | {path(at): GroupMetadata.of(by_name[at]) for at in sorted(by_name, key=place)},
    )


def _variable(path: str, array: Array, info: _native.ArrayInfo) -> Variable:
    array._check_length_is_saved()
    attrs = _cf.as_netcdf_gives(_encoding.decode_attrs(info.attrs))
    if "_FillValue" in attrs and array.dtype.kind in "iuf":
        # As in a netCDF file. The double 1e20 equals no float32, and would mask nothing.
        with contextlib.suppress(TypeError, ValueError):
            element = _encoding.encode_element(attrs["_FillValue"], array.dtype)
            attrs["_FillValue"] = np.frombuffer(element, array.dtype)[0]
    dims, storage = (
        None if info.dims is None else (*info.dims,),
        _encoding.decode_attrs(info.storage),
    )
    for key in (NOTE_KEY, ORIGIN_KEY):
        storage.pop(key, None)
    return Variable(
        path,
        dims,
        (*info.shape,),
        array.dtype,
        attrs,
        array,
        storage,
        array.fill_value,
        array.scratch,
    )


def root_of(pool: Pool, name: str) -> str:
    """The outermost group above a name that has no folder between them, or else the name."""
    root = name.strip("/")
    for above in reversed(lineage(root)[:-1]):
        with contextlib.suppress(NotFound):
            if (group := pool._connection().open_group(above)).mode & STICKY or group.unsettled:
                break
            root = above
    return root


def reopen(array: Array) -> Array:
    """The live array that a snapshot's stands for. Raises `NotFound` if it has been replaced."""
    live: Array = array.pool.open(array.name)
    if live._id != array._id:
        raise NotFound(f"array {array.name!r} was replaced by another; write again")
    return live
