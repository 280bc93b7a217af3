"""How a dataset, in the sense of netCDF, Zarr and xarray, is laid out as arrays under one name.

Each variable is the array `NAME/variable`, holding the raw values that a file would. Two reserved
attributes hold the rest, so that there is no extra object to list, rename or delete.
"""

import math
from collections.abc import Container, Iterable, Mapping
from dataclasses import asdict, dataclass, field
from typing import Any

import numpy as np

from saltpan.array import DIMENSIONS_KEY, Array

_LAYOUT_KEY = "_SALTPAN"


@dataclass
class Group:
    """A group's own attributes and dimensions."""

    attrs: dict[str, Any] = field(default_factory=dict)
    dims: dict[str, int] = field(default_factory=dict)
    unlimited: list[str] = field(default_factory=list)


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


@dataclass
class Dataset:
    """Variables in their order, and groups by their path."""

    variables: list[Variable]
    groups: dict[str, Group]

    def stored_attrs(self, position: int) -> dict[str, Any]:
        """The attributes for the array that is to hold a variable."""
        variable = self.variables[position]
        # The first variable also speaks for groups that have none of their own.
        paths = self.groups if position == 0 else self.groups.keys() & {variable.group}
        layout = {
            "format": 1,
            "position": position,
            "group": variable.group,
            "groups": {path: asdict(self.groups[path]) for path in paths},
            "storage": variable.storage,
        }
        dims = {} if variable.dims is None else {DIMENSIONS_KEY: variable.dims}
        return {**variable.attrs, **dims, _LAYOUT_KEY: layout}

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


def from_arrays(name: str, arrays: Iterable[Array]) -> Dataset:
    """The dataset made of these arrays, which are called `name` or lie under it."""
    groups = {"": Group()}
    placed = []
    for array in arrays:
        attrs = array.attrs.copy()
        attrs.pop(DIMENSIONS_KEY, None)
        layout: Mapping[str, Any] = attrs.pop(_LAYOUT_KEY, {})
        path = array.name[len(name) :].lstrip("/") or array.name.rpartition("/")[2]
        storage = layout.get("storage", {})
        variable = Variable(path, array.dims, array.shape, array.dtype, attrs, array, storage)
        placed.append((layout.get("position", float("inf")), variable))
        groups |= _rebased_groups(layout, variable.group)
    placed.sort(key=lambda pair: pair[0])
    return Dataset([variable for _, variable in placed], groups)


def _rebased_groups(layout: Mapping[str, Any], own_path: str) -> dict[str, Group]:
    """A variable's groups, by path from the root that was opened: maybe not the imported one."""
    stored = layout.get("groups", {})
    if own_path == layout.get("group"):
        return {path: Group(**group) for path, group in stored.items()}
    own = stored.get(layout.get("group"))
    return {} if own is None else {own_path: Group(**own)}
