"""Writing Zarr stores, formats 2 and 3, by xarray's conventions."""

import asyncio
import base64
import os
import secrets
import struct
import warnings
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import zarr
from zarr.storage import LocalStore

from saltpan._dataset import Dataset, Variable
from saltpan._s3 import NewPrefix
from saltpan.transfer._copying import tile_shape
from saltpan.transfer._formats import ZARR_METADATA
from saltpan.transfer._zarr import _DIMENSIONS_KEY, _FRUGAL, _TYPES_KEY
from saltpan.transfer.export._tiles import Copier

_CHUNK_BYTES = 2 << 20


def write(stores: Mapping[Path, Dataset], copier: Copier, scratch: Path) -> None:
    """Make the stores."""
    for path, dataset in stores.items():
        store = _NewStore(path)
        store.scratch = scratch
        _fill(store, dataset, copier)


def write_to_s3(prefix: NewPrefix, dataset: Dataset, copier: Copier) -> None:
    """Send the chunks, and leave the metadata to be sent last."""
    store = _S3Store(prefix.last)
    store.prefix = prefix
    _fill(store, dataset, copier)


def _fill(store: LocalStore, dataset: Dataset, copier: Copier) -> None:
    with zarr.config.set(_FRUGAL), warnings.catch_warnings():
        # Fixed-width strings and consolidated metadata: xarray writes and expects both.
        warnings.filterwarnings("ignore", message=".*(specification|Consolidated metadata)")
        copier.copy(dataset.variables, [*map(_Target, _lay_out(store, dataset))])
        zarr.consolidate_metadata(store.root)


class _OneThreadLoop(asyncio.SelectorEventLoop):
    """It starts no thread for a codec. Python starts those of all executors under one lock."""

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> Any:  # type: ignore[override]
        (future := self.create_future()).set_result(func(*args))
        return future


class _Target:
    """An array that each thread writes in an event loop of its own. Zarr's has a single core."""

    def __init__(self, array: Any) -> None:
        self._array, self.dtype = array._async_array, array.dtype
        self.chunks, self.shards = array.chunks, array.shards

    def __setitem__(self, tile: Any, values: Any) -> None:
        array = self._array
        if not self._may_have_empty_chunk(values):
            # Zarr's own search for them holds the GIL, and takes longer than compressing.
            array = zarr.AsyncArray(array.metadata, array.store_path, {"write_empty_chunks": True})
        with asyncio.Runner(loop_factory=_OneThreadLoop) as loop:
            loop.run(array.setitem(tile, values))

    def _may_have_empty_chunk(self, values: Any) -> bool:
        fill = self._array.metadata.fill_value
        if values.dtype.kind not in "iuf" or fill is None:
            return True
        is_empty = np.isnan(values) if np.isnan(fill) else values == fill
        for axis, chunk in reversed([*enumerate(self.chunks)]):
            is_empty = np.logical_and.reduceat(is_empty, range(0, values.shape[axis], chunk), axis)
        return bool(is_empty.any())


class _NewStore(LocalStore):
    """Each file is written and synced in another folder, and then moved in.

    So a helper that dies leaves nothing in the store. And once that folder is gone, a helper
    that was paused cannot make the store's folders again.
    """

    scratch: Path

    async def set(self, key: str, value: Any) -> None:
        file = self.root / key
        with open(new := self.scratch / secrets.token_hex(8), "xb") as opened:
            opened.write(value.as_numpy_array())
            opened.flush()
            os.fdatasync(opened.fileno())
        for folder in reversed(file.relative_to(self.root.parent).parents[:-1]):
            (self.scratch / ".." / folder).mkdir(exist_ok=True)
        new.replace(file)


class _S3Store(LocalStore):
    """Its folder has only the metadata. Each chunk is written once and whole, so none is read."""

    prefix: NewPrefix

    async def set(self, key: str, value: Any) -> None:
        if key.rpartition("/")[2] in ZARR_METADATA:
            await super().set(key, value)
        else:
            self.prefix.put(key, value.to_bytes())


def _lay_out(store: LocalStore, dataset: Dataset) -> list[Any]:
    """Make a dataset's groups and arrays, and give those."""
    root, dims = make_groups(store, dataset, _format_for(dataset)), dataset.named_dims()
    return [_create(root, variable, dims[variable.path]) for variable in dataset.variables]


def make_groups(store: Any, dataset: Dataset, zarr_format: Any) -> Any:
    """Make a dataset's groups in a new store, and give the root."""
    root = zarr.open_group(store, mode="w-", zarr_format=zarr_format)
    for at, group in dataset.groups.items():
        (root.require_group(at) if at else root).attrs.update(_plain(group.attrs))
    owners: dict[str, Any] = {**dataset.groups, **{each.path: each for each in dataset.variables}}
    if types := {at: found for at, it in owners.items() if (found := _types(it.attrs))}:
        root.attrs[_TYPES_KEY] = types
    return root


def _types(attrs: dict[str, Any]) -> dict[str, str]:
    dtypes = {
        key: getattr(each, "dtype", None) for key, each in attrs.items() if key != "_FillValue"
    }
    return {key: dtype.str for key, dtype in dtypes.items() if dtype and dtype.kind in "iuf"}


def fill_of(variable: Variable) -> Any:
    """Its `_FillValue`, or else a `missing_value` that JSON cannot hold, and so cannot mask."""
    attrs, kind = variable.attrs, variable.dtype.kind
    if (fill := attrs.get("_FillValue")) is not None or kind not in "Sc":
        return fill
    return next(iter(_marks_beyond_json(variable)), None)


def _marks_beyond_json(variable: Variable) -> list[Any]:
    """The byte strings or complex numbers that `missing_value` masks."""
    marks, dtype = np.ravel(variable.attrs.get("missing_value", [])), variable.dtype
    if dtype.kind not in "Sc" or marks.dtype.kind != dtype.kind:
        return []
    return [it for it in marks if dtype.kind == "c" or len(it) <= dtype.itemsize]


def encode_fill(value: Any, variable: Variable) -> Any:
    """The attribute `_FillValue`, as xarray reads it in format 3."""
    dtype = variable.dtype
    if dtype.kind == "c":
        return [_encode_float(value.real), _encode_float(value.imag)]
    if dtype.kind == "f":
        return _encode_float(value)
    if (dtype.kind, str(variable.attrs.get("_Unsigned"))) in (("i", "true"), ("u", "false")):
        # xarray casts it to the signed type, which a Python integer must fit.
        return np.asarray(value).astype(f"i{dtype.itemsize}")
    return value


def _encode_float(value: Any) -> str:
    return base64.b64encode(struct.pack("<d", value)).decode()


def _format_for(dataset: Dataset) -> Any:
    """The one that it came from, or else 3.

    xarray cannot open a store of format 3 in which text of a fixed width has a `_FillValue`.
    """
    texts = (v for v in dataset.variables if v.dtype.kind in "SU")
    if any(fill_of(v) is not None and not v.storage.get("variable_width") for v in texts):
        return 2
    return dataset.variables[0].storage.get("zarr_format", 3) if dataset.variables else 3


def _create(root: Any, variable: Variable, dims: tuple[str, ...]) -> Any:
    attrs, storage, dtype = dict(variable.attrs), variable.storage, variable.dtype
    if "\\" in variable.path:
        raise ValueError(f"Zarr takes the backslash in {variable.path!r} for a `/`; export to *.nc")
    if dtype.names:
        # Zarr would store big-endian fields as they are, and read them back as little-endian.
        dtype = dtype.newbyteorder("<")
    missing, _ = fill_of(variable), attrs.pop("_FillValue", None)
    if any(it != missing for it in _marks_beyond_json(variable)):
        raise ValueError(
            f"Zarr can mask only one missing value of the type of {variable.path!r}; export to *.nc"
        )
    if root.metadata.zarr_format == 2:
        attrs[_DIMENSIONS_KEY] = dims
        options = {"fill_value": missing}
    else:
        if missing is not None:
            attrs["_FillValue"] = encode_fill(missing, variable)
        options = {"fill_value": storage.get("fill_value", missing), "dimension_names": dims}
        options["shards"] = tuple(storage.get("shards", ())) or None
    # With no fill value a missing chunk is undefined. And Zarr compares some types loosely.
    if (root.metadata.zarr_format == 2 and missing is None) or dtype.kind in "cV":
        options["config"] = {"write_empty_chunks": True}
    chunks: Any = storage.get("chunks")
    if (level := storage.get("level")) is not None:
        codec = {"id": "zstd", "level": level}
        if root.metadata.zarr_format == 3:
            codec = {"name": "zstd", "configuration": {"level": level}}
        options["compressors"] = [codec] if level else None
    # netCDF's may be one step each, and here each is a file.
    if "zarr_format" not in storage and not storage.get("has_given_chunks"):
        chunks = tile_shape(variable.shape, dtype.itemsize, chunks, _CHUNK_BYTES)
    return root.create_array(
        variable.path,
        shape=variable.shape,
        dtype=str if storage.get("variable_width") else dtype,
        chunks=tuple(chunks),
        attributes=_plain(attrs),
        **options,
    )


def _plain(value: Any) -> Any:
    """The nearest thing that JSON has."""
    if isinstance(value, np.ndarray | np.generic):
        value = (value.astype(str) if value.dtype.kind in "mMc" else value).tolist()
    if isinstance(value, dict):
        return {name: _plain(item) for name, item in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(item) for item in value]
    return value.decode(errors="backslashreplace") if isinstance(value, bytes) else value
