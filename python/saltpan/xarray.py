"""The xarray backend, `engine="saltpan"`, and the way back into the pool.

ds = xarray.open_dataset("ocean", engine="saltpan", chunks={"time": 1})
saltpan.xarray.write_dataset(ds - ds.mean("time"), "anomaly")
"""

from __future__ import annotations

import os
import sys
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr
from xarray import conventions
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from saltpan import _dataset, _indexing, _staging
from saltpan.array import Array
from saltpan.pool import Pool, connect
from saltpan.snapshot import Snapshot

_CHUNK_BYTES = 8 << 20
"""For `chunks={}`. Any chunks are right, because the pool has none of its own."""


class _LazyArray(BackendArray):
    def __init__(self, array: Array) -> None:
        self.shape, self.dtype = array.shape, array.dtype
        self._array = array

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(
            key, self.shape, indexing.IndexingSupport.OUTER_1VECTOR, self._read
        )

    def _read(self, key: tuple[Any, ...]) -> Any:
        """Reads only the positions that a list names, not all from its first to its last."""
        listed = [axis for axis, part in enumerate(key) if isinstance(part, np.ndarray)]
        if not listed:
            return self._array[(*key, ...)]
        (axis,) = listed
        runs = np.split(key[axis], np.flatnonzero(np.diff(key[axis]) != 1) + 1)
        spans = [slice(run[0], run[-1] + 1) if run.size else slice(0) for run in runs]
        pieces = [self._array[(*key[:axis], span, *key[axis + 1 :])] for span in spans]
        return np.concatenate(pieces, sum(isinstance(part, slice) for part in key[:axis]))


class SaltpanBackendEntrypoint(BackendEntrypoint):
    """Opens every array under a name, lazily and at one version.

    That version is kept until the dataset, and all that was lazily derived from it, is dropped.
    Extra arguments to `xarray.open_dataset`: `pool=`, a `Pool` or a stand-in pool's directory; and
    `snapshot=`, a `Snapshot` or the name of one.
    """

    description = "Open the arrays under a name in a saltpan pool"

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: Any = True,
        decode_times: Any = True,
        concat_characters: Any = True,
        decode_coords: Any = True,
        use_cftime: Any = None,
        decode_timedelta: Any = None,
        pool: Pool | str | os.PathLike[str] | None = None,
        snapshot: Snapshot | str | None = None,
    ) -> xr.Dataset:
        """Called by `xarray.open_dataset`."""
        name = os.fspath(filename_or_obj).rstrip("/")
        if not isinstance(snapshot, Snapshot):
            pool = _pool(pool)
            snapshot = pool.snapshot(name) if snapshot is None else pool.open_snapshot(snapshot)
        raw = _raw_dataset(_dataset.from_arrays(name, snapshot.under(name)))
        _adapt_to_dask(raw, snapshot)
        return xr.decode_cf(
            raw,
            drop_variables=drop_variables,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            concat_characters=concat_characters,
            decode_coords=decode_coords,
            use_cftime=use_cftime,
            decode_timedelta=decode_timedelta,
        )


def _pool(pool: Pool | str | os.PathLike[str] | None) -> Pool:
    return pool if isinstance(pool, Pool) else connect(pool)


def _adapt_to_dask(raw: xr.Dataset, snapshot: Snapshot) -> None:
    """Two things in which xarray gives a backend no say, so they are done through its frame."""
    caller = sys._getframe(2)
    if caller.f_globals.get("__name__") != "xarray.backends.api":
        return
    # Tasks are named after the arguments of `open_dataset` and a file's modification time. Without
    # the version among those, Dask takes two versions for one, and `new - old` is silently zero.
    caller.f_locals.get("kwargs", {})["saltpan_version"] = snapshot.pool.id, snapshot.version
    # It warns of chunks that cut across the preferred ones, which does no harm here.
    asked = caller.f_locals.get("chunks")
    for variable in raw.variables.values():
        for dim in variable.dims:
            if isinstance(asked, int) or (isinstance(asked, dict) and dim in asked):
                variable.encoding["preferred_chunks"].pop(dim, None)


def _raw_dataset(dataset: _dataset.Dataset) -> xr.Dataset:
    dims = dataset.flat_dims()
    variables = {}
    for variable in dataset.variables:
        names, attrs = dims[variable.path], dict(variable.attrs)
        for key in ("coordinates", *conventions.CF_RELATED_DATA):
            if variable.group and isinstance(attrs.get(key), str):
                words = attrs[key].split()
                attrs[key] = " ".join(_dataset.resolve(w, variable.group, dims) for w in words)
        first = next(_indexing.slabs(variable.shape, variable.dtype.itemsize, _CHUNK_BYTES), ())
        chunks = [part.stop for part in first] + list(variable.shape[len(first) :])
        encoding = {"preferred_chunks": {d: n for d, n in zip(names, chunks, strict=True) if n}}
        data = indexing.LazilyIndexedArray(_LazyArray(variable.data))
        variables[variable.path] = xr.Variable(names, data, attrs, encoding)
    root = dataset.groups[""]
    raw = xr.Dataset(coords=xr.Coordinates({}), attrs=root.attrs).assign(variables)
    raw.encoding["unlimited_dims"] = set(root.unlimited)
    return raw


def write_dataset(
    dataset: xr.Dataset,
    name: str,
    *,
    region: Mapping[str, slice] | None = None,
    pool: Pool | str | os.PathLike[str] | None = None,
) -> None:
    """Write a dataset into the pool, each variable as the array `name/variable`.

    Without `region`, the name must be free, and the whole dataset appears at once or not at all.

    With `region`, such as `{"time": slice(10, 20)}`, the variables that have any of those
    dimensions overwrite that part of the existing ones; `{}` stands for all of every variable.
    Regions need no alignment, and any number of writers may work at once. Variables in memory are
    written in one transaction. Each chunk of a Dask array is written by its worker, in its own.
    """
    if region is None:
        _write_new(dataset, name, _pool(pool))
    else:
        _write_region(dataset, name.rstrip("/"), region, _pool(pool))


def _write_new(dataset: xr.Dataset, name: str, pool: Pool) -> None:
    variables, attrs = conventions.cf_encoder(*conventions.encode_dataset_coordinates(dataset))
    described = []
    for path, variable in variables.items():
        variable = _without_objects(variable, str(path))
        if variable.dtype.kind == "b" or variable.attrs.get("dtype") == "bool":
            variable.attrs.pop("_FillValue", None)  # xarray would read what it masks as True.
        dims, shape, dtype = tuple(map(str, variable.dims)), variable.shape, variable.dtype
        described.append(_dataset.Variable(str(path), dims, shape, dtype, variable.attrs, variable))
    unlimited = sorted(dataset.encoding.get("unlimited_dims", ()))
    layout = _dataset.Dataset(described, {"": _dataset.Group(attrs, {}, unlimited)})
    with _staging.staged(pool, name, layout) as arrays:
        writes = [(array, each.data, ()) for array, each in zip(arrays, described, strict=True)]
        _store(pool, writes)


def _without_objects(variable: xr.Variable, path: str, fill: object = None) -> xr.Variable:
    """Strings at a fixed width. A missing one becomes `fill`, or empty as in xarray's files."""
    if variable.dtype.kind not in "OT":
        return variable
    values = variable.values.astype(object)
    missing = variable.isnull().values
    if fill is not None:
        values[missing], missing = fill, np.zeros_like(missing)
    for text in (str, bytes):
        found = [isinstance(value, text) for value in values[~missing]]
        if any(found):
            if not all(found):
                raise ValueError(f"{path!r} mixes strings with other values; give it one type")
            values[missing] = text()
    return variable.copy(data=np.array(values.tolist()))


def _write_region(dataset: xr.Dataset, name: str, region: Mapping[str, slice], pool: Pool) -> None:
    if unknown := region.keys() - set(dataset.dims):
        raise ValueError(f"the region names dimensions that the dataset lacks: {sorted(unknown)}")
    if not all(isinstance(part, slice) and part.step in (None, 1) for part in region.values()):
        raise ValueError("a region is made of slices with no step, such as {'time': slice(0, 5)}")
    with pool.snapshot(name) as snapshot:
        raw = _raw_dataset(_dataset.from_arrays(name, snapshot.under(name)))
        try:
            decoded = xr.decode_cf(raw)
        except ValueError:  # Many climatologies count from year 0, and are opened undecoded.
            decoded = xr.decode_cf(raw, decode_times=False)
    writes = []
    for path, variable in dataset.variables.items():
        if region and region.keys().isdisjoint(variable.dims):
            if path in dataset.indexes and path in decoded.variables:
                _check_coordinate(variable, raw.variables[path], decoded.variables[path], str(path))
            continue
        array, stored = pool.open(f"{name}/{path}"), raw.variables[path]
        variable = variable.transpose(*stored.dims)
        spans = [
            range(length)[region.get(str(dim), slice(None))] for dim, length in stored.sizes.items()
        ]
        if variable.shape != (shape := tuple(map(len, spans))):
            raise ValueError(f"{path!r} has shape {variable.shape}, but its region has {shape}")
        encoded = _encoded_like(variable, stored, decoded.variables[path], str(path))
        writes.append((array, encoded, tuple(slice(span.start, span.stop) for span in spans)))
    _store(pool, writes)


def _check_coordinate(
    given: xr.Variable, stored: xr.Variable, decoded: xr.Variable, path: str
) -> None:
    if not any(map(given.equals, (decoded, stored))):
        raise ValueError(
            f"coordinate {path!r} differs from the stored one, so the values would land in the "
            "wrong places; reindex the dataset, or drop that coordinate"
        )


def _encoded_like(
    variable: xr.Variable, stored: xr.Variable, decoded: xr.Variable, path: str
) -> xr.Variable:
    if stored.dtype.kind in "SU":
        variable = _without_objects(variable, path, stored.attrs.get("_FillValue"))
    if stored.dtype.kind in "mM":
        return _as_numpy_times(variable, stored.dtype, path)
    # Values that were left undecoded mark their gaps with a fill value of their own.
    for key in ("_FillValue", "missing_value"):
        theirs, ours = (np.ravel(each.attrs.get(key, ())) for each in (variable, stored))
        if theirs.size and not xr.DataArray(theirs).equals(xr.DataArray(ours)):
            raise ValueError(f"{path!r} is encoded with another {key}; decode it first")
    encoding = _encoding_left(variable, decoded.encoding, path)
    bare = xr.Variable(variable.dims, variable.data, encoding=encoding)
    encoded: xr.Variable = conventions.encode_cf_variable(bare, name=path)
    if "units" in encoded.attrs:
        _check_times(variable, encoded.attrs["units"], decoded.encoding, path)
    if stored.dtype.kind in "SU" and encoded.values.astype(stored.dtype.kind).dtype > stored.dtype:
        raise ValueError(f"the strings in {path!r} do not fit its dtype, {stored.dtype}")
    return encoded


def _encoding_left(variable: xr.Variable, encoding: Mapping[Any, Any], path: str) -> dict[Any, Any]:
    """What is yet to be done to values that may be undecoded, as with `mask_and_scale=False`."""
    keys = ["scale_factor", "add_offset", "_Unsigned"]
    if "units" in encoding and variable.dtype.kind in "iuf":
        keys += ["units", "calendar"]
    done = [key for key in keys if key in variable.attrs]
    for key in done:
        if not np.array_equal(variable.attrs[key], encoding.get(key, ())):
            raise ValueError(f"{path!r} is encoded with another {key}; decode it first")
    return {key: value for key, value in encoding.items() if key not in done}


def _as_numpy_times(variable: xr.Variable, dtype: np.dtype[Any], path: str) -> xr.Variable:
    times = variable.data
    if times.dtype.kind != dtype.kind or ((times.astype(dtype) != times) & ~np.isnat(times)).any():
        raise ValueError(f"the values in {path!r} do not fit its dtype, {dtype}")
    return variable


def _check_times(times: xr.Variable, units: str, stored: Mapping[Any, Any], path: str) -> None:
    if "units" not in stored:
        raise ValueError(f"{path!r} has no units to store times in")
    # xarray picks finer units, with only a warning, for times that the stored ones cannot hold.
    if len({each.lower().split()[0].rstrip("s") for each in (units, stored["units"])}) > 1:
        raise ValueError(f"the times in {path!r} are not whole {stored['units']}")
    # Without a fill value, a missing time is NaN or the least int64.
    has_fill = not stored.keys().isdisjoint(("_FillValue", "missing_value"))
    can_miss = has_fill or stored["dtype"].kind == "f" or stored["dtype"].name == "int64"
    if not can_miss and times.isnull().any():
        raise ValueError(f"{path!r} has no _FillValue to store missing times as")


def _store(pool: Pool, writes: Sequence[tuple[Array, xr.Variable, tuple[slice, ...]]]) -> None:
    eager = [write for write in writes if write[1].chunks is None]
    if eager:
        declared = (array.write(index) for array, _, index in eager)
        with pool.transaction(*declared).copying() as transaction:
            for number, (array, variable, _) in enumerate(eager):
                start = 0
                for slab in _indexing.slabs(variable.shape, array.dtype.itemsize, _CHUNK_BYTES):
                    values = variable[slab].values
                    transaction.write_from(values, start=start, range=number)
                    start += values.size
    if lazy := [write for write in writes if write[1].chunks is not None]:
        import dask.array

        arrays, variables, indexes = zip(*lazy, strict=True)
        sources = [variable.data for variable in variables]
        regions: Any = [index or None for index in indexes]
        dask.array.store(sources, list(arrays), lock=False, regions=regions)
