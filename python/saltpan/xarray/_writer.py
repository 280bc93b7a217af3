"""Carrying out a write to a dataset in as few commits as can be."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from saltpan import _dataset, _indexing, _staging
from saltpan.array import Array
from saltpan.pool import Pool
from saltpan.transaction import Transaction
from saltpan.xarray._coding import Codec

_SLAB_BYTES = 2 << 20
"""Encoding a slab and checking it takes several copies."""

Index = tuple[slice, ...]


@dataclass(frozen=True)
class Source:
    """Values to write, and how they become raw ones."""

    variable: xr.Variable
    codec: Codec

    @property
    def is_chunked(self) -> bool:
        """Whether Dask is to compute and write it."""
        return self.variable.chunks is not None and self.variable.size > 0

    def slabs(self) -> Iterator[NDArray[Any]]:
        """Its raw values, in order."""
        for slab in _indexing.slabs(self.variable.shape, self.codec.dtype.itemsize, _SLAB_BYTES):
            yield self.codec.encode(self.variable[slab].values)


@dataclass(frozen=True)
class _Target:
    """An array as Dask writes to it: each chunk is encoded where it was computed."""

    array: Array
    codec: Codec
    batch: str | None

    def __setitem__(self, index: Any, values: Any) -> None:
        write = self.array.pool.transaction(self.array.write(index), batch=self.batch)
        self.array._assign(write, self.codec.encode(np.asarray(values)))


Overwrite = tuple[Array, Source, Index]


class Writer:
    """Collects what is to be written under a name, and then writes it."""

    def __init__(self, pool: Pool, name: str, mode: str) -> None:
        self.pool, self._name, self._mode = pool, name, mode
        self._new = _dataset.Dataset([], {})
        self._first_position = 0
        self._changed_groups: list[tuple[_dataset.Group, list[_dataset.Variable]]] = []
        self._overwrites: list[Overwrite] = []
        self._appends: list[tuple[Array, Source, int]] = []

    def create(self, group: str, variable: _dataset.Variable, first_position: int) -> None:
        """Add a variable, whose `data` is a `Source`, to the group of that full name."""
        path = f"{self._relative(group)}/{variable.path}".lstrip("/")
        self._new.variables.append(replace(variable, path=path))
        self._first_position = max(self._first_position, first_position)

    def set_group(self, name: str, group: _dataset.Group, stored: _dataset.Dataset) -> None:
        """Give a group its attributes. `stored` is what lies under its name now."""
        path, old = self._relative(name), stored.groups[""]
        self._new.groups[path] = group
        holders = [each for each in stored.variables + stored.markers if not each.group]
        if holders and not _dataset.same_group(group, old):
            self._changed_groups.append((group, holders))
        if not holders and all(each.group != path for each in self._new.variables):
            self._new.variables.append(_dataset.marker(path))

    def overwrite(self, array: Array, source: Source, index: Index) -> None:
        """Replace part of an existing array."""
        self._overwrites.append((array, source, index))

    def append(self, array: Array, source: Source, axis: int) -> None:
        """Lengthen an existing array."""
        self._appends.append((array, source, axis))

    def commit(self, *, compute: bool) -> Any:
        """Write it all. If not `compute`, leaves the Dask arrays to the result."""
        # Arrays that this write makes stay hidden until they are whole, and need no batch.
        in_batch = bool(self._chunked())
        with contextlib.ExitStack() as stack:
            if any(axis for _, _, axis in self._appends):
                self._append_by_rewriting(stack)
            in_batch |= any(source.is_chunked for _, source, _ in self._appends)
            if self._new.variables:
                arrays = stack.enter_context(self._staged())
                for array, variable in zip(arrays, self._new.variables, strict=True):
                    if isinstance(variable.data, Source):
                        self.overwrite(array, variable.data, ())
            delayed = self._write_values(compute=compute, in_batch=in_batch)
        for group, holders in self._changed_groups:
            for holder in holders:
                _dataset.set_group(self.pool.open(holder.data.name), group)
        return delayed

    def _relative(self, name: str) -> str:
        return name[len(self._name) :].lstrip("/")

    def _staged(self) -> contextlib.AbstractContextManager[list[Array]]:
        taken: Any = {"w-": "refuse", "w": "replace"}.get(self._mode, "keep")
        self._new.localise_dims()
        return _staging.staged(self.pool, self._name, self._new, taken, self._first_position)

    def _append_by_rewriting(self, stack: contextlib.ExitStack) -> None:
        """Only axis 0 can grow. So longer copies are built, and take the old arrays' places."""
        growth = [(old, axis, source.variable.shape[axis]) for old, source, axis in self._appends]
        longer = stack.enter_context(_staging.lengthened(self.pool, growth))
        for new, (_, source, axis) in zip(longer, self._appends, strict=True):
            start = new.shape[axis] - source.variable.shape[axis]
            self.overwrite(new, source, (*[slice(None)] * axis, slice(start, None)))
        self._appends.clear()

    def _write_from_memory(self, batch: str | None) -> None:
        """One transaction, which also makes room for the Dask arrays that are to be appended."""
        eager = [each for each in self._overwrites if not each[1].is_chunked]
        ranges = [array.append(source.variable.shape[0]) for array, source, _ in self._appends]
        ranges += [array.write(index) for array, _, index in eager]
        if not ranges:
            return
        with self.pool.transaction(*ranges, batch=batch).copying() as transaction:
            for number, (_, source, _) in enumerate([*self._appends, *eager]):
                if not source.is_chunked:
                    _copy_in(transaction, number, source)
        for (array, source, _), start in zip(self._appends, transaction.appended_at, strict=True):
            self.overwrite(array, source, (slice(start, start + source.variable.shape[0]),))

    def _write_values(self, *, compute: bool, in_batch: bool) -> Any:
        if in_batch and compute and not self._appends:
            with _open_batch(self.pool, self._overwrites) as batch:
                self._write_from_memory(batch)
                _store(self._chunked(), batch, compute=True)
            return None
        self._write_from_memory(None)
        chunked = self._chunked()
        if compute:
            if in_batch:
                _BatchedStore(self.pool, chunked)()
            else:
                _store(chunked, None, compute=True)
            return None
        from dask.delayed import delayed

        # A batch ends in the process that opened it, so a delayed one is a single task.
        if in_batch:
            return delayed(_BatchedStore(self.pool, chunked), pure=False)()
        return delayed(_done)(_store(chunked, None, compute=False))

    def _chunked(self) -> list[Overwrite]:
        return [each for each in self._overwrites if each[1].is_chunked]


class _BatchedStore:
    """Writes Dask arrays in one batch when called. Dask does not look inside it."""

    def __init__(self, pool: Pool, chunked: Sequence[Overwrite]) -> None:
        self._pool, self._chunked = pool, chunked

    def __call__(self) -> None:
        with _open_batch(self._pool, self._chunked) as batch:
            _store(self._chunked, batch, compute=True)


@contextlib.contextmanager
def _open_batch(pool: Pool, overwrites: Sequence[Overwrite]) -> Iterator[str]:
    """A batch that locks all its regions at once, so that two such writes take turns."""
    with pool.batch() as batch:
        regions = [array.write(index) for array, _, index in overwrites]
        # A region of more runs than one range may have is locked a chunk at a time instead.
        with contextlib.suppress(ValueError), pool.transaction(*regions, batch=batch).copying():
            pass
        yield batch.id


def _store(chunked: Sequence[Overwrite], batch: str | None, *, compute: bool) -> Any:
    if not chunked:
        return None
    import dask.array

    sources: Any = [source.variable.data for _, source, _ in chunked]
    targets: Any = [_Target(array, source.codec, batch) for array, source, _ in chunked]
    regions: Any = [index or None for _, _, index in chunked]
    return dask.array.store(sources, targets, lock=False, regions=regions, compute=compute)


def _copy_in(transaction: Transaction[Any], number: int, source: Source) -> None:
    start = 0
    for values in source.slabs():
        transaction.write_from(values, start=start, range=number)
        start += values.size


def _done(*_: object) -> None:
    """The task that waits for all the others."""
