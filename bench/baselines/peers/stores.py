"""The places where Dask keeps its arrays. None of them syncs."""

import contextlib
import datetime
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import dask.array as da
import icechunk
import icechunk.dask
import numpy as np
import zarr
from zarr.codecs import BloscCodec

from .caps import Caps

icechunk.set_logs_filter("error")


def _array(store, name: str, like: da.Array, codec: BloscCodec | None = None) -> zarr.Array:
    """An array that exists is written over by the workers: the client would delete it serially."""
    options = {"chunks": like.chunksize, "dtype": like.dtype, "compressors": codec}
    array = zarr.open_group(store).require_array(name, shape=like.shape, **options)
    # Looking for empty chunks costs a pass over each.
    return array.with_config({"write_empty_chunks": True})


class InFolder:
    """A store that needs no server."""

    @classmethod
    @contextlib.contextmanager
    def opened(cls, dir: Path, caps: Caps) -> Iterator[Self]:
        yield cls(dir)


class Zarr(InFolder):
    """Files in a directory. A write is neither atomic nor isolated."""

    # Dask advises large chunks, but room for several of them for each thread.
    CHUNKS_IN_MEMORY = 16
    CODEC = None

    def __init__(self, dir: Path) -> None:
        self.store = zarr.storage.LocalStore(dir)
        zarr.create_group(self.store)

    def open(self, name: str) -> zarr.Array:
        return zarr.open_array(self.store, path=name, mode="r")

    def save(self, arrays: dict[str, da.Array]) -> None:
        targets = [_array(self.store, name, array, self.CODEC) for name, array in arrays.items()]
        da.store(list(arrays.values()), targets, lock=False)

    def collect_garbage(self) -> None:
        """There are no old versions."""


class CompressedZarr(Zarr):
    """With the fastest codec that was tried."""

    CODEC = BloscCodec(cname="lz4", shuffle="bitshuffle", typesize=4)


class Icechunk(InFolder):
    """A repository in a directory. Each save is one commit of all the workers' chunks."""

    CHUNKS_IN_MEMORY = Zarr.CHUNKS_IN_MEMORY

    def __init__(self, dir: Path) -> None:
        self.repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(dir)))
        # On a local file system, Icechunk does not make concurrent commits safe.
        self.turn = threading.Lock()

    def open(self, name: str) -> zarr.Array:
        return zarr.open_array(self.repository.readonly_session("main").store, path=name, mode="r")

    def save(self, arrays: dict[str, da.Array]) -> None:
        with self.turn:
            session = self.repository.writable_session("main")
            for name, array in arrays.items():
                _array(session.store, name, array)
            if session.has_uncommitted_changes:
                session.commit("Make arrays")
            session = self.repository.writable_session("main")
        fork = session.fork()
        targets = [_array(fork.store, name, array) for name, array in arrays.items()]
        session.merge(icechunk.dask.store_dask(sources=list(arrays.values()), targets=targets))
        with self.turn:
            session.commit("Save", rebase_with=icechunk.ConflictDetector())

    def collect_garbage(self) -> None:
        """Thirty versions of the field would fill the disk."""
        now = datetime.datetime.now(datetime.UTC)
        self.repository.expire_snapshots(now)
        self.repository.garbage_collect(now)

    def time_small_commits(self, count: int) -> list[float]:
        """The seconds taken by each of `count` commits of 4 KiB."""
        self.save({"small": da.zeros((count, 512), dtype="i8", chunks=(1, 512))})
        seconds = []
        for row in range(count):
            started = time.perf_counter()
            session = self.repository.writable_session("main")
            zarr.open_array(session.store, path="small")[row] = row + 1
            session.commit("Small")
            seconds.append(time.perf_counter() - started)
        assert (self.open("small")[:] == np.arange(1, count + 1)[:, None]).all()
        return seconds
