"""Choosing between netCDF and Zarr. Each library is optional, and takes memory once imported."""

import contextlib
import hashlib
import json
import os
import re
import secrets
import warnings
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from importlib import import_module
from pathlib import Path
from typing import Any

import numpy as np

from saltpan._advice import option, printable
from saltpan._dataset import Dataset, lineage
from saltpan._encoding import encode_element, missing_element
from saltpan._s3 import Location, S3Path
from saltpan.transfer import _editing, _kinds, s3
from saltpan.transfer._copying import SourceError
from saltpan.transfer._kinds import Kind

ZARR_METADATA = ("zarr.json", ".zgroup", ".zarray", ".zattrs", ".zmetadata")
ZARR_CHUNK = re.compile(r"(c|\d+)(\.\d+)*")
"""The name of a chunk's file, or of a folder on the way to it."""


@dataclass(frozen=True)
class Reader:
    """Opens files as if they had been edited, in the order of these fields."""

    drop: Collection[str] = ()
    rename: Mapping[str, str] = field(default_factory=dict)
    attrs: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)
    labelled: Mapping[str, _editing.Naming | None] = field(default_factory=dict)
    """Dimensions that a file may lack, each with the way to find its label in the path."""
    revision: str | None = None
    """Which branch, tag or snapshot of an Icechunk repository to read."""
    run: str = field(default_factory=secrets.token_hex, repr=False, compare=False)
    """Tells this import's listings of S3 from an earlier one's, in any process."""

    @contextlib.contextmanager
    def open(self, path: Location, known: str | None = None) -> Iterator[Dataset]:
        """The dataset in a netCDF file, a Zarr store or an Icechunk repository.

        It raises unless that has the fingerprint which is `known` from an earlier look.
        Leaving the block raises if that has changed, so nothing that was read may be published
        in it. The libraries read what was cut off or moved away as zeros.
        On S3 each read checks its object, and only `check_unchanged` lists the source again.
        """
        with self._reading(path, known) as dataset:
            _editing.rename(dataset, self.rename)
            _editing.set_attrs(dataset, self.attrs)
            for dim, naming in self.labelled.items():
                _editing.add_label(dataset, dim, str(path), naming)
            for each in dataset.variables:
                each.fill_value = missing_element(each.dtype, each.attrs)
            yield dataset

    @contextlib.contextmanager
    def _reading(self, path: Location, known: str | None) -> Iterator[Dataset]:
        if self.revision and (isinstance(path, S3Path) or _kinds.of(path) != Kind.ICECHUNK):
            raise ValueError(f"{str(path)!r} is no Icechunk repository; leave out `--revision`")
        if isinstance(path, S3Path):
            objects = s3.kept_listing(path, self.run)
            if known and s3.fingerprint(objects) != known:
                raise _changed(path, known)
            with s3.reading(path, objects, self.drop) as dataset:
                yield dataset
            return
        before, kind = self.fingerprint(path), _kinds.of(path)
        if known and before != known:
            raise _changed(path, known)
        snapshot = [before] * (kind == Kind.ICECHUNK)
        with _reader_of(kind).reading(path, self.drop, *snapshot) as dataset:
            yield dataset
        self.check_unchanged(path, before)

    def check_used(self, variables: Mapping[str, Sequence[str] | None]) -> None:
        """Raises if an edit applied to none of the files, which gave these paths and dimensions."""
        names = {
            name for path, dims in variables.items() for name in (*path.split("/"), *(dims or ()))
        }
        for old in (old for old, new in self.rename.items() if new not in names):
            raise ValueError(f"there is no variable or dimension {old!r} to rename")
        owners = {"", *(each for path in variables for each in lineage(path))}
        for path in self.attrs.keys() - owners:
            raise ValueError(f"there is no variable {path!r} to set attributes of")

    def check_unchanged(self, path: Location, before: str) -> None:
        """Raises unless it still has the fingerprint `before`."""
        now = s3.fingerprint(s3.listing(path)) if isinstance(path, S3Path) else None
        if (now or self.fingerprint(path)) != before:
            raise _changed(path, before)

    def fingerprint(self, path: Location) -> str:
        """Changes whenever a file does, or any file in a store. A repository's is a snapshot."""
        if isinstance(path, S3Path):
            return s3.fingerprint(s3.kept_listing(path, self.run))
        if (is_folder := path.is_dir()) and _kinds.of(path) == Kind.ICECHUNK:
            return str(_reader_of(Kind.ICECHUNK).snapshot_id(path, self.revision))
        digest, path = hashlib.sha256(), path.resolve()
        for file in _files_under(path) if is_folder else [str(path)]:
            with contextlib.suppress(FileNotFoundError):  # A broken link reads as a missing chunk.
                stat = os.stat(file)  # Unlike mtime, ctime cannot be set.
                facts = (file, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns)
                digest.update(repr(facts).encode())
        return digest.hexdigest()


def _changed(path: Location, before: str) -> OSError:
    if isinstance(path, Path) and path.is_dir() and _kinds.of(path) == Kind.ICECHUNK:
        remedy = f"pass {option('--revision', before)}"
        return SourceError(f"{str(path)!r} got a commit while it was read; {remedy}")
    return SourceError(f"{str(path)!r} changed while it was read; import it again once it is whole")


def _reader_of(kind: Kind) -> Any:
    return import_module(f"saltpan.transfer.{kind.value}")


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
            warnings.warn(printable(problem), stacklevel=3)


def enums_as_flags(dataset: Dataset) -> None:
    """For a format that has no enums, give their labels as CF's flags, unless there are some."""
    for each in dataset.variables:
        labels = each.storage.get("enum")
        if labels and each.attrs.keys().isdisjoint(["flag_values", "flag_masks", "flag_meanings"]):
            each.attrs["flag_values"] = np.array([*labels.values()], each.dtype)
            each.attrs["flag_meanings"] = " ".join("_".join(it.split()) for it in labels)


def _holds(dtype: np.dtype[Any], value: Any) -> bool:
    try:
        encode_element(value, dtype)
    except (TypeError, ValueError):
        return False
    return True


def _files_under(path: Path) -> Iterator[str]:
    for folder, folders, names in os.walk(path, followlinks=True):
        folders.sort()
        yield folder  # Its ctime tells if it was away for a while.
        yield from (f"{folder}/{name}" for name in sorted(names))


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
