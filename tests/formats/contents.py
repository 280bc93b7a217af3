"""What the fixtures hold, as any release shows it to its users.

`make.py` saves this under the release that wrote a pool, for the tests to compare with.
"""

import hashlib
import tempfile
import warnings
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xarray as xr

import saltpan
from saltpan.transfer import export_dataset

ALICE, BOB, MALLORY, PROJECT = 61001, 61002, 61003, 62000
QUOTA = "64MiB"
TREES = ["days", "replaced", "model", "moved", "mixed", "empty", "team/ocean", "results/alice"]
"""The datasets that every reader gets alike."""
EXPORTED = ["model", "days"]
SNAPSHOTS = {"all": ["days", "model", "empty", "team/ocean"], "whole": ["whole"], "tiles": []}
"""Each with the datasets that it has whole."""
STRIPED = [f"striped/{number}" for number in range(32)]


def striped(number: int) -> np.ndarray:
    """4 MiB, in which each row of each array differs from all others."""
    values = np.tile(np.arange(1 << 14, dtype="i4") % 64 + 1, (64, 1))
    values[:, 0] = np.arange(64) + 64 * number
    return values


def digest(values: Any) -> str:
    return hashlib.sha256(np.ascontiguousarray(values).tobytes()).hexdigest()[:16]


def _attrs_of(it: saltpan.Array) -> dict[str, Any]:
    return {k: v for k, v in it.attrs.items() if k not in ("_SALTPAN", "_ARRAY_DIMENSIONS")}


def arrays_of(source: Any, names: list[str]) -> dict[str, Any]:
    def facts(it: saltpan.Array) -> list[Any]:
        kind = repr((it.shape, it.dtype, it.dims, it.fill_value, _attrs_of(it)))
        return [kind, it.owner, it.group, it.mode, digest(it[...])]

    return {name: facts(source(name)) for name in names if not name.endswith("/.group")}


def values_of(source: Any, names: list[str]) -> dict[str, Any]:
    """What an export and an import keep of each array, by its name within its dataset."""

    def facts(it: saltpan.Array) -> list[Any]:
        # Zarr keeps attributes as JSON, which has no NumPy types.
        attrs = sorted((k, np.asarray(v).tolist()) for k, v in _attrs_of(it).items())
        return [repr((it.shape, it.dtype, attrs)), digest(it[...])]

    return {name.partition("/")[2]: facts(source(name)) for name in names}


def tree_of(pool: saltpan.Pool, name: str, **options: Any) -> list[Any]:
    """Each group's attributes with their types, and its variables and subgroups in their order."""
    groups = xr.open_groups(name, engine="saltpan", pool=pool, decode_cf=False, **options)

    def describe(path: str) -> list[Any]:
        # Old releases listed no group that only lay between others.
        it, start = groups.get(path or "/", xr.Dataset()), f"{path}/"
        children = (at[len(start) :].partition("/")[0] for at in groups if at.startswith(start))
        inner = [describe(start + child) for child in dict.fromkeys(children) if child]
        unlimited = sorted(it.encoding.get("unlimited_dims", ()))
        return [path, repr(it.attrs), unlimited, _variables_of(it), inner]

    return describe("")


def _variables_of(dataset: xr.Dataset) -> list[list[str]]:
    variables = dataset.variables.items()
    return [[name, repr((it.dims, it.attrs)), digest(it.values)] for name, it in variables]


def file_of(pool: saltpan.Pool, name: str) -> list[str]:
    """How an export keeps it."""

    def lines(group: Any) -> list[str]:
        dims = [(it.name, len(it), it.isunlimited()) for it in group.dimensions.values()]
        kept = [(it.name, it.chunking(), it.filters()) for it in group.variables.values()]
        inner = [line for each in group.groups.values() for line in lines(each)]
        return [repr((group.path, group.__dict__, dims, kept)), *inner]

    with tempfile.TemporaryDirectory() as folder:
        export_dataset(pool, name, Path(folder, "out.nc"))
        with netCDF4.Dataset(Path(folder, "out.nc")) as file:
            return lines(file)


def contents_of(pool: saltpan.Pool) -> dict[str, Any]:
    snapshots = {name: pool.open_snapshot(name) for name in pool.list_snapshots()}
    with warnings.catch_warnings(action="ignore"):
        return {
            "arrays": arrays_of(pool.open, pool.list()),
            "trees": {name: tree_of(pool, name) for name in TREES},
            "files": {name: file_of(pool, name) for name in EXPORTED},
            "snapshots": {at: arrays_of(it.__getitem__, [*it]) for at, it in snapshots.items()},
            "trees of snapshots": {
                at: {name: tree_of(pool, name, snapshot=at) for name in names}
                for at, names in SNAPSHOTS.items()
            },
        }
