"""A Zarr store on S3, as one listing has it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Collection, Iterable, Iterator
from typing import Any

import zarr
from zarr.abc.store import OffsetByteRequest, RangeByteRequest, Store, SuffixByteRequest

from saltpan._dataset import Dataset
from saltpan._s3 import S3Path
from saltpan._s3.client import REQUESTS_AT_ONCE
from saltpan.transfer import _kinds, _zarr
from saltpan.transfer.in_place._chunks import Object
from saltpan.transfer.s3 import Listing


@contextlib.contextmanager
def reading(path: S3Path, objects: Listing, drop: Collection[str]) -> Iterator[Dataset]:
    """The dataset in it."""
    root: Any = Entry(store := ListedStore(path, objects), "")
    if not _kinds.is_zarr_root(root):
        if (root / "snapshots").is_dir():
            why = "is an Icechunk repository, which is read only from a folder; copy it to one"
        elif any(".nc" in each.name for each in root.iterdir()):
            why = f"is a prefix of netCDF files; name those, as in '{path}/*.nc*'"
        else:
            why = "has no Zarr metadata, so it is no store or an unfinished one"
        raise OSError(f"{str(path)!r} {why}")
    with (
        _zarr.reading_store(store, path, root, drop) as dataset,
        zarr.config.set({"async.concurrency": REQUESTS_AT_ONCE}),
    ):
        yield dataset


class ListedStore(Store):
    """Read-only. Only a key that the listing lacks is unwritten."""

    supports_writes = supports_deletes = False
    supports_listing = True

    def __init__(self, path: S3Path, objects: Listing) -> None:
        super().__init__(read_only=True)
        self.path, self.objects = path, objects
        self.folders: dict[str, dict[str, None]] = {}
        for key in objects:
            while key:
                key, _, name = key.rpartition("/")
                self.folders.setdefault(key, {})[name] = None

    def __eq__(self, other: object) -> bool:
        return self is other

    def __str__(self) -> str:
        return str(self.path)

    def read(self, key: str, start: int = 0, stop: int | None = None) -> bytes:
        """Some bytes of a listed object."""
        facts = self.objects[key]
        return (self.path / key).read(facts, start, facts.size if stop is None else stop)

    def object(self, key: str) -> Object | None:
        """As a table of chunks names it."""
        facts = self.objects.get(key)
        return facts and Object(str(self.path / key), facts.etag, facts.size)

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        if key not in self.objects:
            return None
        start, stop = 0, None
        match byte_range:
            case RangeByteRequest():
                start, stop = byte_range.start, byte_range.end
            case OffsetByteRequest():
                start = byte_range.offset
            case SuffixByteRequest():
                start = max(0, self.objects[key].size - byte_range.suffix)
        return prototype.buffer.from_bytes(await asyncio.to_thread(self.read, key, start, stop))

    async def get_partial_values(
        self, prototype: Any, key_ranges: Iterable[tuple[str, Any]]
    ) -> list[Any]:
        return [await self.get(key, prototype, wanted) for key, wanted in key_ranges]

    async def exists(self, key: str) -> bool:
        return key in self.objects

    async def set(self, key: str, value: Any) -> None:
        self._check_writable()

    async def delete(self, key: str) -> None:
        self._check_writable()

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        for key in (it for it in self.objects if it.startswith(prefix)):
            yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        for name in self.folders.get(prefix.strip("/"), ()):
            yield name


class Entry:
    """A file or a folder of a listed store, with what the checks of a store need of `Path`."""

    def __init__(self, store: ListedStore, key: str) -> None:
        self._store, self._key, self.name = store, key, key.rpartition("/")[2]

    def __str__(self) -> str:
        return str(self._store.path / self._key)

    def __truediv__(self, name: str) -> "Entry":
        return Entry(self._store, f"{self._key}/{name}".strip("/"))

    def is_dir(self) -> bool:
        return self._key in self._store.folders

    def exists(self) -> bool:
        return self._key in self._store.objects or self.is_dir()

    def iterdir(self) -> Iterator["Entry"]:
        return (self / name for name in self._store.folders.get(self._key, ()))

    def read_bytes(self) -> bytes:
        if self._key not in self._store.objects:
            raise FileNotFoundError(str(self))
        return self._store.read(self._key)
