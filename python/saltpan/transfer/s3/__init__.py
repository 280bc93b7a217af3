"""Reading netCDF files and Zarr stores that lie on S3.

An import lists a source once in each process, and reads only the objects of that listing, by their
ETags. So a chunk that is replaced or deleted meanwhile is an error, and never reads as unwritten.
"""

import contextlib
import hashlib
import threading
from collections.abc import Collection, Mapping
from importlib import import_module

from saltpan._dataset import Dataset
from saltpan._s3 import Facts, S3Path

_KEPT_OBJECTS = 200_000

Listing = Mapping[str, Facts]
"""A store's objects by the rest of their keys, or a file as the one object "" of its own."""

_KEPT: dict[tuple[str, S3Path], Listing] = {}
_LOCK = threading.Lock()


def listing(path: S3Path) -> Listing:
    """What is there now."""
    if facts := path.facts():
        return {"": facts}
    if found := dict(path.objects()):
        return found
    raise FileNotFoundError(f"there is no object or prefix {str(path)!r}")


def kept_listing(path: S3Path, run: str) -> Listing:
    """One that this process has taken during this run of an import. Each task opens its files."""
    if (found := _KEPT.get((run, path))) is None:
        found = listing(path)
        with _LOCK:
            if len(_KEPT) > 1024 or sum(map(len, _KEPT.values())) + len(found) > _KEPT_OBJECTS:
                _KEPT.clear()
            _KEPT[run, path] = found
    return found


def fingerprint(objects: Listing) -> str:
    """Changes whenever any of them does."""
    digest = hashlib.sha256()
    for each in sorted(objects.items()):
        digest.update(repr(each).encode())
    return digest.hexdigest()


def reading(
    path: S3Path, objects: Listing, drop: Collection[str]
) -> contextlib.AbstractContextManager[Dataset]:
    """The dataset in these objects. Each format's library is optional."""
    reader = import_module(f"{__package__}.{'_netcdf' if '' in objects else '_zarr'}")
    opened: contextlib.AbstractContextManager[Dataset] = reader.reading(path, objects, drop)
    return opened
