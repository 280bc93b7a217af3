"""Choosing between netCDF and Zarr. Each library is optional, and takes memory once imported."""

import contextlib
import hashlib
import json
import os
import re
import warnings
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from importlib import import_module
from pathlib import Path
from typing import Any

import numpy as np

from saltpan._dataset import Dataset, Variable
from saltpan._encoding import encode_element, missing_element
from saltpan.transfer._coding import RAW_ATTRS

ZARR_METADATA = ("zarr.json", ".zgroup", ".zarray", ".zattrs", ".zmetadata")
ZARR_CHUNK = re.compile(r"(c|\d+)(\.\d+)*")
"""The name of a chunk's file, or of a folder on the way to it."""


@dataclass(frozen=True)
class Reader:
    """Opens files as if they lacked the variables in `drop`, and had the attributes in `attrs`."""

    drop: Collection[str] = ()
    attrs: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)

    @contextlib.contextmanager
    def open(self, path: Path) -> Iterator[Dataset]:
        """The dataset in a netCDF file, or in a Zarr store's directory.

        Leaving the block raises if that has changed, so nothing that was read may be published
        in it. The libraries read what was cut off or moved away as zeros.
        """
        before = fingerprint(path)
        with _library(is_zarr=path.is_dir()).reading(path, self.drop) as dataset:
            variables = {each.path: each for each in dataset.variables}
            for name, changes in self.attrs.items():
                if name not in variables:
                    raise ValueError(f"{path} has no variable {name!r} to set attributes of")
                for key, value in changes.items():
                    variables[name].attrs.pop(key, None)
                    if value is not None:
                        is_raw = key in (*RAW_ATTRS, "flag_values", "flag_masks")
                        variables[name].attrs[key] = (
                            _raw(value, variables[name]) if is_raw else value
                        )
            for each in dataset.variables:
                each.fill_value = missing_element(each.dtype, each.attrs)
            yield dataset
        check_unchanged(path, before)


def _raw(value: Any, variable: Variable) -> Any:
    raw = np.array(value, variable.dtype)[()]
    if variable.dtype.kind in "iu" and np.asarray(value).dtype.kind == "f" and np.any(raw != value):
        raise ValueError(f"{variable.path!r} holds {variable.dtype}, which cannot be {value!r}")
    return raw


def drop_misfit_fills(dataset: Dataset) -> None:
    """A `_FillValue` that no element can equal masks nothing. Cast for a file, it would."""
    for each in dataset.variables:
        if "_FillValue" not in each.attrs or each.dtype.kind not in "iuf":
            continue
        fill, dtypes = each.attrs["_FillValue"], [each.dtype]
        if "_Unsigned" in each.attrs and each.dtype.kind in "iu":
            dtypes = [np.dtype(f"{kind}{each.dtype.itemsize}") for kind in "iu"]
        if fill is not None and not any(_holds(dtype, fill) for dtype in dtypes):
            del each.attrs["_FillValue"]
            problem = f"{each.path!r} holds {each.dtype}, so its `_FillValue` of {fill} is left out"
            warnings.warn(problem, stacklevel=3)


def _holds(dtype: np.dtype[Any], value: Any) -> bool:
    try:
        encode_element(value, dtype)
    except (TypeError, ValueError):
        return False
    return True


def check_unchanged(path: Path, before: str) -> None:
    """Raises unless it still has the fingerprint `before`."""
    if fingerprint(path) != before:
        raise OSError(f"{str(path)!r} changed while it was read; import it again once it is whole")


def fingerprint(path: Path) -> str:
    """Changes whenever a file does, or any file in a store. Unlike mtime, ctime cannot be set."""
    digest, path = hashlib.sha256(), path.resolve()
    for file in _files_under(path) if path.is_dir() else [path]:
        with contextlib.suppress(FileNotFoundError):  # A broken link reads as a missing chunk.
            stat = file.stat()
            facts = (file, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns)
            digest.update(repr(facts).encode())
    return digest.hexdigest()


def _files_under(path: Path) -> Iterator[Path]:
    for folder, folders, names in os.walk(path, followlinks=True):
        folders.sort()
        yield Path(folder)  # Its ctime tells if it was away for a while.
        yield from (Path(folder, name) for name in sorted(names))


def is_store_or_empty(folder: Path) -> bool:
    """Whether a Zarr export may replace it."""
    names = set(os.listdir(folder))
    return not names or not names.isdisjoint(["zarr.json", ".zgroup", ".zarray"])


def stray_file(folder: Path, *, is_in_array: bool = False) -> Path | None:
    """A file in a store that is neither metadata nor a chunk, if there is one."""
    is_in_array = is_in_array or _is_array(folder)
    for entry in list(os.scandir(folder)):
        is_chunk = is_in_array and bool(ZARR_CHUNK.fullmatch(entry.name))
        if entry.is_dir(follow_symlinks=False):
            if stray := stray_file(Path(entry), is_in_array=is_chunk):
                return stray
        elif not (is_chunk or entry.name in ZARR_METADATA):
            return Path(entry)
    return None


def _is_array(folder: Path) -> bool:
    with contextlib.suppress(FileNotFoundError, KeyError, TypeError, ValueError):
        return bool(json.loads((folder / "zarr.json").read_bytes())["node_type"] == "array")
    return (folder / ".zarray").exists()


def _library(*, is_zarr: bool) -> Any:
    return import_module("saltpan.transfer._zarr" if is_zarr else "saltpan.transfer._netcdf")
