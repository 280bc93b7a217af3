"""Reading Zarr stores, formats 2 and 3, by xarray's conventions."""

import base64
import contextlib
import json
import os
import re
import struct
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import zarr
from zarr.core.sync import sync
from zarr.storage import LocalStore, StorePath

from saltpan._advice import option
from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan._encoding import encode_element
from saltpan._s3 import Location, S3Error
from saltpan.transfer import _kinds
from saltpan.transfer._checked_zarr import CheckedStore, checked
from saltpan.transfer._chunked import Chunked
from saltpan.transfer._coding import same
from saltpan.transfer._copying import fixed_width
from saltpan.transfer._formats import ZARR_CHUNK, ZARR_METADATA

_DIMENSIONS_KEY = "_ARRAY_DIMENSIONS"
"""Where xarray keeps the names of axes in format 2."""
_TYPES_KEY = "_nc_attribute_types"
"""JSON has one type of number, but that of a `scale_factor` decides the decoded values. So the root
lists them, under a name that xarray hides."""
_NCZARR_KEY = re.compile(r"_nczarr_\w+|_NCProperties", re.IGNORECASE)
"""libnetcdf keeps its own records among the attributes, and hides them from its readers."""
_NCZARR_SCALAR = ("_scalar_",), (1,)
"""The axes and the shape with which libnetcdf stores a variable that has none."""
_FRUGAL = {"async.concurrency": 1}
"""Tiles are already copied in parallel. By default each would have ten chunks in memory at once."""


@contextlib.contextmanager
def reading(path: Path, drop: Collection[str]) -> Iterator[Dataset]:
    """The dataset in a store. A store that is one array gives one variable, named after it."""
    # By its path, a chunk would read as unwritten while a folder above the store is moved away.
    descriptor = os.open(path, os.O_PATH)
    try:
        store = LocalStore(f"/proc/self/fd/{descriptor}", read_only=True)
        with reading_store(store, path, path, drop) as dataset:
            yield dataset
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def reading_store(
    store: Any, path: Location, files: Any, drop: Collection[str], inside: str = ""
) -> Iterator[Dataset]:
    """The dataset `inside` one of Zarr's stores. `files` is its folder, of any kind, if any."""
    with zarr.config.set(_FRUGAL):
        held = StorePath(CheckedStore(store, None if inside else files), inside)
        yield _describe(path, held, files, drop)


def _open(path: Location, held: Any, files: Any) -> Any:
    try:
        return zarr.open(held, mode="r", use_consolidated=False)
    except Exception as error:  # Broken metadata raises all sorts.
        why = str(error).replace(str(held), str(path))
        if isinstance(files, Path) and (other := _kinds.what_else(files)):
            why = f"it {other}"
        raise OSError(f"cannot open {str(path)!r} as a Zarr store: {why}") from None


def _members(path: Location, group: Any, at: str, drop: Collection[str]) -> Iterator[Any]:
    """All that is under a group, each with its path. What cannot be parsed may be dropped."""

    async def listed() -> list[str]:
        return [name async for name in group.store.list_dir(group.path)]

    for name in (it for it in sync(listed()) if it not in ZARR_METADATA):
        inner = f"{at}/{name}".lstrip("/")
        try:
            member = group.get(name)  # Stray files, such as a README, are no part of the dataset.
        except S3Error:
            raise
        except Exception as error:
            if inner in drop:
                continue
            raise OSError(
                f"cannot open {inner!r} of the Zarr store {str(path)!r}: {error}; mend it, or pass "
                f"{option('--drop', inner)}"
            ) from None
        if isinstance(member, zarr.Group):
            yield inner, member
            yield from _members(path, member, inner, drop)
        elif member is not None:
            yield inner, member


def _describe(path: Location, held: Any, files: Any, drop: Collection[str]) -> Dataset:
    root = _open(path, held, files)
    is_group = isinstance(root, zarr.Group)
    members = sorted(_members(path, root, "", drop)) if is_group else []
    if isinstance(files, Path):
        _check_links(files, [at for at, node in members if isinstance(node, zarr.Array)], drop)
    if is_group and files is not None:
        _check_whole(files, dict(members) | {"": root}, drop)
    for at, node in (*members, ("", root)) if files is not None else ():
        if isinstance(node, zarr.Array) and at not in drop:
            _check_chunk_names(files / at if at else files, node)
    members.append(("" if is_group else path.stem, root))
    dropped = {at: it for at, it in members if at in drop and isinstance(it, zarr.Array)}
    members = [(at, node) for at, node in members if at not in drop]
    types = root.attrs.get(_TYPES_KEY, {})
    attrs = {at: _typed(dict(node.attrs), types.get(at, {})) for at, node in members}
    dataset = Dataset(
        [_variable(at, it, attrs[at]) for at, it in members if isinstance(it, zarr.Array)],
        {at: GroupMetadata(attrs[at]) for at, it in members if isinstance(it, zarr.Group)},
    )
    for at, array in dropped.items():
        dataset.note_dropped(at, _dims(array), dict(array.attrs))
    return dataset


def _check_links(path: Path, arrays: Collection[str], drop: Collection[str]) -> None:
    """Zarr takes a broken link for an unwritten chunk, or for no variable."""
    for link in _broken_links(path):
        name = link.relative_to(path).as_posix()
        name = next((at for at in arrays if name.startswith(f"{at}/")), name)
        if not any(f"{name}/".startswith(f"{each}/") for each in drop):
            raise OSError(
                f"{str(link)!r} is a broken link; mend it, or pass {option('--drop', name)}"
            )


def _broken_links(folder: Path) -> Iterator[Path]:
    with contextlib.suppress(PermissionError):  # If Zarr needs what is in it, Zarr raises.
        for entry in list(os.scandir(folder)):
            if entry.is_dir():
                yield from _broken_links(Path(entry))
            elif entry.is_symlink() and not os.path.exists(entry):
                yield Path(entry)


def _check_whole(path: Any, members: dict[str, Any], drop: Collection[str]) -> None:
    """Zarr passes over a variable that has lost its metadata, as if it were a stray folder."""
    lost = [file.rpartition("/")[0] for file in _listed_files(path) if not (path / file).exists()]
    for at in (at for at, node in members.items() if isinstance(node, zarr.Group)):
        for folder in (each for each in (path / at if at else path).iterdir() if each.is_dir()):
            name = f"{at}/{folder.name}".lstrip("/")
            if name not in members and _has_zarr_files(folder):
                lost.append(name)
    for name in lost:
        if not any(f"{name}/".startswith(f"{each}/") for each in drop):
            remedy = f", or pass {option('--drop', name)}" * bool(name)
            raise OSError(f"{str(path / name)!r} has lost its metadata; copy it again{remedy}")


def _check_chunk_names(folder: Any, array: Any) -> None:
    """Zarr reads a chunk as unwritten if its file is not named as the metadata says."""
    first, slash, _ = array.metadata.encode_chunk_key((0,) * array.ndim).partition("/")
    with contextlib.suppress(PermissionError):  # If Zarr needs what is in it, Zarr raises.
        for entry in (each for each in folder.iterdir() if ZARR_CHUNK.fullmatch(each.name)):
            if (re.sub(r"\d+", "0", entry.name), entry.is_dir()) != (first, bool(slash)):
                raise OSError(
                    f"{str(entry)!r} is not named as its array's metadata says of chunks, so it "
                    'would not be read; an old nested store needs `"dimension_separator": "/"` in '
                    "each .zarray"
                )


def _listed_files(path: Path) -> list[str]:
    """The metadata files that a store's consolidated metadata stands for."""
    with contextlib.suppress(FileNotFoundError, KeyError, TypeError, ValueError):
        if (path / "zarr.json").exists():
            listed = json.loads((path / "zarr.json").read_bytes())["consolidated_metadata"]
            return [f"{name}/zarr.json" for name in listed["metadata"]]
        listed = json.loads((path / ".zmetadata").read_bytes())["metadata"]
        return [name for name in listed if listed[name]]
    return []


def _has_zarr_files(folder: Any) -> bool:
    with contextlib.suppress(OSError):
        return any(
            _has_zarr_files(each)
            if each.is_dir()
            else each.name in ZARR_METADATA or ZARR_CHUNK.fullmatch(each.name)
            for each in folder.iterdir()
        )
    return False


def _typed(attrs: dict[str, Any], types: dict[str, str]) -> dict[str, Any]:
    attrs.pop(_TYPES_KEY, None)
    records = {key.lower(): attrs.pop(key) for key in [*attrs] if _NCZARR_KEY.fullmatch(key)}
    with contextlib.suppress(AttributeError, KeyError, TypeError):
        listed = records["_nczarr_attr"]["types"].items()
        types = {name: it for name, it in listed if re.fullmatch(r"[<>|][iuf]\d", it)} | types
    for name in attrs.keys() & types.keys():
        with contextlib.suppress(OverflowError, TypeError, ValueError):
            typed = np.array(attrs[name], types[name])[()]
            attrs[name] = typed if same(typed, attrs[name]) else attrs[name]  # It may be newer.
    return attrs


def _variable(path: str, array: Any, attrs: dict[str, Any]) -> Variable:
    array = checked(array)
    zarr_format = array.metadata.zarr_format
    dtype = fixed_width(array, array.shape) if array.dtype.kind in "OT" else array.dtype
    attrs.pop(_DIMENSIONS_KEY, None)
    if zarr_format == 2 and array.fill_value is not None:
        _add_fill(attrs, array.fill_value, dtype)
    elif "_FillValue" in attrs:
        attrs["_FillValue"] = _decode_fill(attrs["_FillValue"], dtype)
    storage = {
        "chunks": list(array.chunks),
        "zarr_format": zarr_format,
        "fill_value": array.fill_value,
        "variable_width": array.dtype.kind in "OT" and dtype.kind == "U",
    }
    if array.shards:
        storage["shards"] = list(array.shards)
    if (_dims(array), array.shape) == _NCZARR_SCALAR:
        return Variable(path, (), (), dtype, attrs, array[:].reshape(()), storage | {"chunks": []})
    data = Chunked(array, array.shape, array.chunks)
    return Variable(path, _dims(array), array.shape, dtype, attrs, data, storage)


def _dims(array: Any) -> tuple[str, ...] | None:
    dims = array.attrs.get(_DIMENSIONS_KEY) or getattr(array.metadata, "dimension_names", None)
    return tuple(dims) if dims and None not in dims else None


def _add_fill(attrs: dict[str, Any], fill: Any, dtype: np.dtype[Any]) -> None:
    """In format 2 the array's own fill marks missing values, but an attribute may mark others."""
    with contextlib.suppress(KeyError, TypeError, ValueError):  # It may have none that fits.
        own = np.frombuffer(encode_element(attrs["_FillValue"], dtype), dtype)[0]
        if dtype.kind in "iuf" and own == own and own != fill:
            if fill == 0 or fill != fill:  # Zero is Zarr's default, and NaN is missing anyway.
                fill = own
            else:
                marks = np.union1d(attrs.get("missing_value", own), own)
                attrs["missing_value"] = marks.squeeze()[()]
    attrs["_FillValue"] = fill


def _decode_fill(value: Any, dtype: np.dtype[Any]) -> Any:
    """Format 3 has the fill that marks missing values in an attribute, floats in base64."""
    if dtype.kind == "c":
        value = complex(*(_decode_fill(part, np.dtype(float)) for part in value))
    elif isinstance(value, str) and dtype.kind == "S":
        value = base64.b64decode(value)
    elif isinstance(value, str) and dtype.kind == "f" and value.endswith("="):
        (value,) = struct.unpack("<d", base64.b64decode(value))
    elif isinstance(value, int) and value < 0 and dtype.kind == "u":  # As `_Unsigned` shows it.
        value = np.asarray(value, f"i{dtype.itemsize}").astype(dtype)
    return value if value is None or dtype.kind == "U" else np.asarray(value, dtype)[()]
