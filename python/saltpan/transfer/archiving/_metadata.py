"""The `zarr.json` files of an archived store, whose chunks have the arrays' bytes as they are."""

import contextlib
import warnings
from collections.abc import Sequence
from typing import Any

import numpy as np
import zarr
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec
from zarr.storage import MemoryStore

from saltpan._dataset import Dataset, Variable
from saltpan.transfer.export._zarr import _plain, encode_fill, fill_of, make_groups

_DTYPE_KEY = "saltpan_dtype"
"""The attribute of an array of raw bytes that says what they are."""
_MOST_CONSOLIDATED_BYTES = 2 << 20
"""Consolidated metadata is one file, which goes to the node in one message."""


def check_paths(dataset: Dataset) -> None:
    """Raises `ValueError` for a name that Zarr would take for another."""
    for path in (*dataset.groups, *(it.path for it in dataset.variables)):
        if "\\" in path or "zarr.json" in path.split("/"):
            raise ValueError(f"a Zarr store cannot have the name {path!r}; rename it first")


def describe(dataset: Dataset, chunk_shapes: Sequence[Sequence[int]]) -> list[tuple[str, str]]:
    """The path and the metadata of each group and array. The root's come last."""
    files: dict[str, Any] = {}
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", message=".*(specification|Consolidated metadata)")
        root, dims = make_groups(store := MemoryStore(files), dataset, 3), dataset.named_dims()
        for variable, chunks in zip(dataset.variables, chunk_shapes, strict=True):
            _create(root, variable, dims[variable.path], tuple(chunks))
        if sum(map(len, files.values())) <= _MOST_CONSOLIDATED_BYTES:
            zarr.consolidate_metadata(store)
    texts = [(key.rpartition("/")[0], it.to_bytes().decode()) for key, it in files.items()]
    return sorted(texts, reverse=True)


def _create(root: Any, variable: Variable, dims: tuple[str, ...], chunks: tuple[int, ...]) -> None:
    attrs, dtype = dict(variable.attrs), variable.dtype
    missing, _ = fill_of(variable), attrs.pop("_FillValue", None)
    # xarray cannot open a store in which any other type has one.
    if missing is not None and dtype.kind in "iufc":
        attrs["_FillValue"] = encode_fill(missing, variable)
    elif isinstance(missing, str):
        others = np.ravel(attrs.get("missing_value", [])).tolist()
        attrs["missing_value"] = [*others, missing] if others else missing
    fill = variable.data._fill.ljust(dtype.itemsize, b"\0")
    if not _is_known(dtype):
        attrs[_DTYPE_KEY], dtype = str(dtype), np.dtype(f"V{dtype.itemsize}")
    item_bytes = dtype.itemsize if dtype.itemsize < 256 else 1
    root.create_array(
        variable.path,
        shape=variable.shape,
        dtype=dtype,
        chunks=chunks,
        fill_value=np.frombuffer(fill, dtype)[0],
        serializer=BytesCodec(endian="big" if dtype.byteorder == ">" else "little"),
        compressors=[
            BloscCodec(cname="lz4", shuffle="shuffle", typesize=item_bytes),
            Crc32cCodec(),
        ],
        dimension_names=dims,
        attributes=_plain(attrs),
    )


def _is_known(dtype: np.dtype[Any]) -> bool:
    """Whether Zarr reads back this very type. It has no padding, or byte order, for fields."""
    with contextlib.suppress(TypeError, ValueError):
        zarr.create_array(store := MemoryStore(), shape=(1,), dtype=dtype)
        read = zarr.open_array(store).dtype
        return bool(read == (dtype if dtype.names else dtype.newbyteorder("<")))
    return False
