"""How a dataset, in the sense of netCDF, Zarr and xarray, is laid out as arrays under one name.

Each variable is the array `NAME/variable`, holding the raw values that a file would. Two reserved
attributes hold the rest, so that there is no extra object to list, rename or delete.
"""

from __future__ import annotations

import contextlib
import math
import os
from collections import Counter
from collections.abc import Collection, Container, Iterable, Mapping
from dataclasses import asdict, dataclass, field, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _bounds, _encoding, _owners
from saltpan.array import DIMENSIONS_KEY, LAYOUT_KEY, Array
from saltpan.errors import NotFound, PermissionDenied

_MARKER = ".group"
"""An empty array of this name carries the attributes of a group that was written with no other."""


@dataclass
class Group:
    """A group's own attributes and dimensions."""

    attrs: dict[str, Any] = field(default_factory=dict)
    dims: dict[str, int] = field(default_factory=dict)
    unlimited: list[str] = field(default_factory=list)
    storage: dict[str, Any] = field(default_factory=dict)
    """How its file kept its attributes, for an export to do likewise."""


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
    layout: Mapping[str, Any] = field(default_factory=dict)
    """If it is a stored array, what that says of its place in the dataset."""
    joins: list[int] = field(default_factory=list)
    """If it is new, the colleagues whose dataset it is added to. See `_owners`."""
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
    groups: dict[str, Group]
    markers: list[Variable] = field(default_factory=list)

    def bounded_by(self, variable: Variable) -> Variable | None:
        """The coordinate whose cells a variable gives the bounds of, if any."""
        return self._parents.get(variable.path)

    def attrs_in_force(self, variable: Variable) -> dict[str, Any]:
        """Its attributes and, if it is bounds, the units and calendar that it is read in."""
        coordinate = self.bounded_by(variable)
        return variable.attrs | _bounds.units_and_calendar(
            variable.attrs, coordinate.attrs if coordinate else {}
        )

    def hand_down_units(self, dropped: Mapping[str, Mapping[str, Any]]) -> None:
        """Give bounds what they would inherit from coordinates that were left out, by path."""
        variables = {each.path: each for each in self.variables}
        for path, attrs in dropped.items():
            names = [attrs.get(key) for key in ("bounds", "climatology")]
            for name in (each for each in names if isinstance(each, str)):
                found = resolve(name, path.rpartition("/")[0], variables).lstrip("/")
                if bounds := variables.get(found):
                    applying = _bounds.units_and_calendar(bounds.attrs, attrs).items()
                    bounds.handed_down |= {k: v for k, v in applying if k not in bounds.attrs}
                    bounds.attrs.update(applying)

    @cached_property
    def _parents(self) -> dict[str, Variable]:
        paths = {each.path for each in self.variables}
        return {
            resolve(name, each.group, paths).lstrip("/"): each
            for each in self.variables
            for key in ("bounds", "climatology")
            if isinstance(name := each.attrs.get(key), str)
        }

    @cached_property
    def _bare_groups(self) -> list[str]:
        held = {each.group for each in self.variables}
        return [path for path in self.groups if path not in held]

    def subtree(self, path: str) -> Dataset:
        """What lies in and under a group, by paths from there."""
        start = f"{path}/"
        inside = [each for each in self.variables if each.path.startswith(start)]
        groups = {at: each for at, each in self.groups.items() if f"{at}/".startswith(start)}
        return Dataset(
            [replace(each, path=each.path[len(start) :]) for each in inside],
            {at[len(start) :]: each for at, each in groups.items()},
        )

    def localise_dims(self) -> None:
        """The inverse of `flat_dims`: the dimension `group/dim` becomes that group's own."""
        for variable in self.variables:
            dims = []
            for dim, length in zip(variable.dims or (), variable.shape, strict=False):
                group, _, name = dim.rpartition("/")
                is_own = bool(group) and variable.path.startswith(f"{group}/")
                if is_own:
                    self.groups.setdefault(group, Group()).dims[name] = length
                dims.append(name if is_own else dim)
            variable.dims = variable.dims and tuple(dims)

    def stored_attrs(
        self, position: int, first_position: int = 0, home: str = ""
    ) -> dict[str, Any]:
        """The attributes for the array that is to hold a variable of the dataset `home`."""
        variable = self.variables[position]
        # Any variable may be deleted, so each also speaks for the groups that have none.
        own = self.groups.keys() & {variable.group}
        paths = self.groups if position == 0 else [*own, *self._bare_groups]
        layout = variable.layout or {
            "format": 1,
            "position": first_position + position,
            "home": home,
            "group": variable.group,
            "groups": {path: asdict(self.groups[path]) for path in paths},
            **({"joins": variable.joins} if variable.joins else {}),
        }
        dims = {} if variable.dims is None else {DIMENSIONS_KEY: variable.dims}
        return {**variable.attrs, **dims, LAYOUT_KEY: {**layout, "storage": variable.storage}}

    def flat_dims(self) -> dict[str, tuple[str, ...]]:
        """Like `named_dims`, for one namespace: a group's own dimension is called `group/dim`."""
        named = self.named_dims()
        own = {_join(at, dim) for at, group in self.groups.items() for dim in group.dims}
        own |= {each.path for each in self.variables if each.name in named[each.path]}
        lengths: dict[str, int] = {}
        flat = {}
        for variable in self.variables:
            dims = [resolve(dim, variable.group, own) for dim in named[variable.path]]
            flat[variable.path] = tuple(
                dim if lengths.setdefault(dim, n) == n else f"{dim}_{n}"
                for dim, n in zip(dims, variable.shape, strict=True)
            )
        return flat

    def named_dims(self) -> dict[str, tuple[str, ...]]:
        """Each variable's dimensions, by path, such that one name in one group has one length.

        Arrays need not name their axes, and one may have been appended to before its fellows.
        """
        lengths: dict[tuple[str, str], int] = {}
        named = {}
        for variable in self.variables:
            wanted = variable.dims or [f"dim_{axis}" for axis in range(len(variable.shape))]
            named[variable.path] = tuple(
                dim if lengths.setdefault((variable.group, dim), n) == n else f"{dim}_{n}"
                for dim, n in zip(wanted, variable.shape, strict=True)
            )
        return named


def resolve(name: str, group: str, paths: Container[str]) -> str:
    """What `name` means in `group`: the nearest of `paths` there or above, as netCDF looks."""
    while group and _join(group, name) not in paths:
        group = group.rpartition("/")[0]
    return _join(group, name)


def _join(group: str, name: str) -> str:
    return f"{group}/{name}" if group else name


def from_arrays(
    name: str, arrays: Iterable[Array], owners: Collection[int] | None = None
) -> Dataset:
    """The dataset made of these arrays, which are called `name` or lie under it.

    It has only those of `owners`. By default it leaves out those of strangers, with a warning.
    """
    variables: list[Variable] = []
    name, arrays = name.strip("/"), list(arrays)
    taken = _owners.of_dataset(arrays) if owners is None else arrays
    for array in (each for each in taken if owners is None or each.owner in owners):
        attrs = array.attrs.copy()
        attrs.pop(DIMENSIONS_KEY, None)
        if "_FillValue" in attrs and array.dtype.kind in "iuf":
            # As in a netCDF file. The double 1e20 equals no float32, and would mask nothing.
            with contextlib.suppress(TypeError, ValueError):
                element = _encoding.encode_element(attrs["_FillValue"], array.dtype)
                attrs["_FillValue"] = np.frombuffer(element, array.dtype)[0]
        layout: Mapping[str, Any] = attrs.pop(LAYOUT_KEY, {})
        path = array.name[len(name) :].lstrip("/") or array.name.rpartition("/")[2]
        storage = layout.get("storage", {})
        variable = Variable(path, array.dims, array.shape, array.dtype, attrs, array, storage)
        variable.fill_value, variable.scratch = array.fill_value, array.scratch
        variable.layout = layout
        variables.append(variable)
    if len({each.path for each in variables}) < len(variables):
        raise ValueError(f"the array {name!r} and one under it would be the same variable")
    variables.sort(key=lambda each: each.layout.get("position", math.inf))
    groups, own_groups = {"": Group()}, dict[str, Group]()
    for variable in (*variables, *_natives_last(variables)):
        carried = _rebased_groups(variable.layout, variable.group)
        groups |= carried
        own_groups |= {at: carried[at] for at in carried.keys() & {variable.group}}
    return Dataset(
        [each for each in variables if not _is_marker(each)],
        groups | own_groups,
        [each for each in variables if _is_marker(each)],
    )


def _natives_last(variables: list[Variable]) -> list[Variable]:
    """One that was moved in from another dataset or group still carries that one's groups.

    A native lies where it was written, or, in a dataset that was moved, comes from where most do.
    """
    homes = Counter(each.layout.get("home") for each in variables)

    def rank(variable: Variable) -> tuple[bool, int, bool]:
        home, group = variable.layout.get("home"), variable.layout.get("group")
        place, folder = f"{home}/{group}".rstrip("/"), variable.data.name.rpartition("/")[0]
        is_in_its_group = group == variable.group or folder.endswith(f"/{group}")
        return folder == place, homes[home], folder == place or is_in_its_group

    return sorted(variables, key=rank) if len({*map(rank, variables)}) > 1 else []


def reopen(array: Array, root: str) -> Array:
    """The live array that a snapshot's stands for, to be written.

    Raises `NotFound` if it has been replaced, and `PermissionDenied` if its owner cannot read
    the rest of the dataset `root`: a stranger may have made it, to be sent the next variable.
    """
    live: Array = array.pool.open(array.name)
    if live._id != array._id:
        raise NotFound(f"array {array.name!r} was replaced by another; write again")
    if (info := array._describe()).owner != os.geteuid():
        for each in _owners.members(array.pool, root):
            if not _owners.lets(each, info, _owners.READ):
                raise PermissionDenied(
                    f"{array.name!r} belongs to uid {info.owner}, who cannot read {each.name!r}; "
                    "use another name, or open that to them with `saltpan chmod`"
                )
    return live


def marker(group: str) -> Variable:
    """What stands for a group that has no variables."""
    return Variable(_join(group, _MARKER), None, (0,), np.dtype("u1"), {}, None)


def _is_marker(variable: Variable) -> bool:
    return variable.name == _MARKER and not variable.dims and variable.shape == (0,)


def same_group(one: Group, other: Group) -> bool:
    """Whether storing one in place of the other would change nothing."""
    return _encoding.encode_attrs(asdict(one)) == _encoding.encode_attrs(asdict(other))


def put_group(attrs: dict[str, Any], group: Group) -> None:
    """Change what an array's attributes say of the group that it is in."""
    layout = attrs.setdefault(LAYOUT_KEY, {"format": 1, "group": "", "groups": {}})
    layout["groups"][layout["group"]] = asdict(group)


def _rebased_groups(layout: Mapping[str, Any], own_path: str) -> dict[str, Group]:
    """A variable's groups, by path from the root that was opened: maybe not the imported one."""
    stored = layout.get("groups", {})
    if own_path == layout.get("group"):
        return {path: Group(**group) for path, group in stored.items()}
    own = stored.get(layout.get("group"))
    return {} if own is None else {own_path: Group(**own)}
