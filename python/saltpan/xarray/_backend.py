"""Opening arrays as xarray's datasets and trees."""

from __future__ import annotations

import contextlib
import itertools
import os
import sys
import traceback
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from xarray.backends import AbstractDataStore, BackendEntrypoint
from xarray.backends.store import StoreBackendEntrypoint
from xarray.coding.variables import EndianCoder

from saltpan import _cf, _dataset, _indexing
from saltpan.errors import NotFound
from saltpan.pool import Pool, connect
from saltpan.snapshot import Snapshot
from saltpan.xarray._compat import allow_names_that_are_no_files
from saltpan.xarray._layers import Bounded
from saltpan.xarray._lazy import LazyArray

allow_names_that_are_no_files()

CHUNK_BYTES = 8 << 20
"""For `chunks={}`. Any chunks are right, because the pool has none of its own."""

_DECODERS = (
    "mask_and_scale",
    "decode_times",
    "decode_timedelta",
    "concat_characters",
    "use_cftime",
    "decode_coords",
)


class _Group(AbstractDataStore):
    """Undecoded variables, in the form that xarray's decoding takes."""

    def __init__(self, variables: Mapping[str, xr.Variable], group: _dataset.GroupMetadata) -> None:
        self._variables, self._group = variables, group

    def get_variables(self) -> Mapping[str, xr.Variable]:
        return self._variables

    def get_attrs(self) -> dict[str, Any]:
        return self._group.attrs

    def get_encoding(self) -> dict[str, Any]:
        return {"unlimited_dims": set(self._group.unlimited)}


class _Token:
    """Stands for a version in the names of Dask's tasks.

    `open_groups` asks for it once for each group, in order, and adds nothing that tells them apart.
    So it counts, or Dask would take their variables of one name for one.
    """

    def __init__(self, snapshot: Snapshot) -> None:
        self._version, self._groups = (snapshot.pool.id, snapshot.version), itertools.count()

    def __dask_tokenize__(self) -> tuple[object, ...]:
        return *self._version, next(self._groups)


class SaltpanBackendEntrypoint(BackendEntrypoint):
    """Opens a group and all that is under it, lazily and at one version.

    That version is kept until the dataset, and all that was lazily derived from it, is dropped.
    Extra arguments to `xarray.open_dataset`, `open_datatree` and `open_groups`: `pool=`, a `Pool`
    or a stand-in pool's directory; `snapshot=`, a `Snapshot` or the name of one; and `group=`.

    Without `group=`, a dataset has every array under the name, and the variables and dimensions of
    a group have names such as `forecast/temp`. With it, a dataset has only that group's variables.

    `xarray.open_mfdataset` takes names but no pattern, and `parallel=True` only with threads.

    With flox, a group-by makes several temporaries of the variable's size. Beyond memory,
    `xr.set_options(use_flox=False)` reads one group at a time, and is quicker. Use a recent xarray:
    with 2025.1, a lazy `transpose` takes 40 times the variable's memory.
    """

    description = "Open the arrays under a name in a saltpan pool"
    open_dataset_parameters = ("filename_or_obj", "drop_variables", *_DECODERS)
    supports_groups = True

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        group: str | None = None,
        pool: Pool | str | os.PathLike[str] | None = None,
        snapshot: Snapshot | str | None = None,
        **decoders: Any,
    ) -> xr.Dataset:
        """Called by `xarray.open_dataset`."""
        dataset, snapshot = _open(filename_or_obj, group, pool, snapshot)
        variables = flat_variables(dataset) if group is None else _own_variables(dataset, "")
        _adapt_to_dask(variables.values(), snapshot)
        return _decode(variables, dataset.groups[""], drop_variables=drop_variables, **decoders)

    def open_groups_as_dict(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        group: str | None = None,
        pool: Pool | str | os.PathLike[str] | None = None,
        snapshot: Snapshot | str | None = None,
        **decoders: Any,
    ) -> dict[str, xr.Dataset]:
        """Called by `xarray.open_groups`."""
        dataset, snapshot = _open(filename_or_obj, group, pool, snapshot)
        opened = {}
        for path in dict.fromkeys([*dataset.groups, *(each.group for each in dataset.variables)]):
            variables = _own_variables(dataset, path)
            _adapt_to_dask(variables.values(), snapshot)
            own = dataset.groups.get(path, _dataset.GroupMetadata())
            opened[f"/{path}"] = _decode(variables, own, drop_variables=drop_variables, **decoders)
        return opened

    def open_datatree(self, filename_or_obj: Any, **options: Any) -> xr.DataTree:
        """Called by `xarray.open_datatree`."""
        return xr.DataTree.from_dict(self.open_groups_as_dict(filename_or_obj, **options))


def to_pool(pool: Pool | str | os.PathLike[str] | None) -> Pool:
    """The pool that an argument `pool=` stands for."""
    return pool if isinstance(pool, Pool) else connect(pool)


def group_name(name: str | os.PathLike[str], group: str | None) -> str:
    """The name under which a group's arrays lie."""
    if not isinstance(group, str | None):
        raise ValueError("group must be a string or None")
    parts = [part for part in (group or "").split("/") if part not in ("", ".")]
    return "/".join([os.fspath(name).rstrip("/"), *parts])


def flat_variables(dataset: _dataset.Dataset) -> dict[str, xr.Variable]:
    """The undecoded variables of all groups, in one namespace."""
    dims, variables = dataset.flat_dims(), {}
    for variable in dataset.variables:
        raw = variables[variable.path] = _raw_variable(variable, dims[variable.path])
        if variable.group:
            flat_name = partial(_dataset.resolve, group=variable.group, paths=dims)
            raw.attrs = _cf.renamed(raw.attrs, flat_name)
    return variables


def _own_variables(dataset: _dataset.Dataset, group: str) -> dict[str, xr.Variable]:
    dims = dataset.named_dims()
    own = (each for each in dataset.variables if each.group == group)
    return {each.name: _raw_variable(each, dims[each.path]) for each in own}


def _raw_variable(variable: _dataset.Variable, dims: tuple[str, ...]) -> xr.Variable:
    first = next(_indexing.slabs(variable.shape, variable.dtype.itemsize, CHUNK_BYTES), ())
    chunks = [part.stop for part in first] + list(variable.shape[len(first) :])
    encoding = {"preferred_chunks": {d: n for d, n in zip(dims, chunks, strict=True) if n}}
    data = Bounded(LazyArray(variable.data))
    raw = xr.Variable(dims, data, variable.attrs, encoding)
    if variable.dtype.kind == "b":
        raw.attrs.pop("_FillValue", None)  # Zarr format 2 has False, which is not a missing value.
    if "_Unsigned" in raw.attrs and not variable.dtype.isnative:
        return EndianCoder().decode(raw)  # xarray would mask the fill value with its bytes swapped.
    return raw


def _open(
    name: Any,
    group: str | None,
    pool: Pool | str | os.PathLike[str] | None,
    snapshot: Snapshot | str | None,
) -> tuple[_dataset.Dataset, Snapshot]:
    name, is_named = group_name(_as_given(name), group), isinstance(snapshot, str)
    if not isinstance(snapshot, Snapshot):
        pool = to_pool(pool)
        snapshot = pool.snapshot(name) if snapshot is None else pool.open_snapshot(snapshot)
    with contextlib.suppress(NotFound):  # It may have been deleted since it was opened.
        snapshot._warn_of_purged(name)
    if group and name in snapshot:
        raise NotFound(f"{name!r} is an array, and no group; leave out `group=`")
    dataset = _dataset.read(snapshot, name)
    if is_named:
        snapshot._hold(each.data for each in dataset.variables)
    return dataset, snapshot


def _as_given(name: Any) -> Any:
    """`open_mfdataset` takes each name for a file's, and puts the working directory before it.

    With `parallel=True` that call is in another thread. Another process's directory is not known.
    """
    if not os.path.isabs(name) or not os.fspath(name).strip("/"):  # "/" is the whole pool.
        return name
    frames = (it for top in sys._current_frames().values() for it, _ in traceback.walk_stack(top))
    if any(each.f_code.co_name == "open_mfdataset" for each in frames):
        return os.path.relpath(name)
    raise NotFound(
        f"there are no arrays under {os.fspath(name)!r}, which is a file's path; give a name that "
        "`saltpan ls` shows, and on a Dask cluster call `open_mfdataset` without `parallel=True`"
    )


def _decode(
    variables: Mapping[str, xr.Variable], group: _dataset.GroupMetadata, **options: Any
) -> xr.Dataset:
    narrow = {name: _widen_packing(it) for name, it in variables.items()}
    decoded = StoreBackendEntrypoint().open_dataset(_Group(variables, group), **options)
    for name in narrow.keys() & decoded.variables.keys():
        variable = decoded.variables[name]
        for key, stored in narrow[name].items():
            (variable.attrs if key in variable.attrs else variable.encoding)[key] = stored
    # It would refer to the store, and so keep the version for copies that no longer read from it.
    decoded.set_close(None)
    for variable in (each for each in decoded.variables.values() if not each._in_memory):
        variable._data = Bounded.over(variable._data)  # type: ignore[assignment]
    return decoded


def _widen_packing(raw: xr.Variable) -> dict[str, Any]:
    """Where xarray would overflow or round in the type of a scale, give it a plain number.

    That is so for an integer scale, and for times in 32-bit integers. Returns what it replaced.
    """
    packing = {key: raw.attrs[key] for key in _cf.PACKING if key in raw.attrs}
    kinds = {np.asarray(it).dtype.kind if np.size(it) == 1 else "" for it in packing.values()}
    is_time = " since " in str(raw.attrs.get("units")) and raw.dtype.str[1:] in ("i4", "u4")
    overflows = raw.dtype.kind in "iu" and kinds <= {*"iu"}
    rounds = is_time and kinds == {"f"}
    if not (overflows or rounds):
        return {}
    widened = {key: np.asarray(it).item() for key, it in packing.items()}
    if raw.attrs.keys() & {"_FillValue", "missing_value"}:  # Only a float can hold NaN.
        widened = {key: float(it) for key, it in widened.items()}
    raw.attrs = raw.attrs | widened
    return packing


def _adapt_to_dask(variables: Iterable[xr.Variable], snapshot: Snapshot) -> None:
    """Two things in which xarray gives a backend no say, so they are done through its frame."""
    caller: Any = sys._getframe()
    while caller.f_globals is globals():
        caller = caller.f_back
    if caller.f_globals.get("__name__") != "xarray.backends.api":
        return
    # Tasks are named after the arguments of `open_dataset` and a file's modification time. Without
    # the version among those, Dask takes two versions for one, and `new - old` is silently zero.
    caller.f_locals["kwargs"]["saltpan_version"] = _Token(snapshot)
    # It warns of chunks that cut across the preferred ones, which does no harm here.
    asked = caller.f_locals.get("chunks")
    for variable in variables:
        for dim in variable.dims:
            if isinstance(asked, int) or (isinstance(asked, dict) and dim in asked):
                variable.encoding["preferred_chunks"].pop(dim, None)
