"""Carrying out a write to a dataset in as few commits as can be."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from saltpan import _dataset, _indexing, _owners, _staging
from saltpan.array import Array
from saltpan.errors import NotFound, Refused
from saltpan.pool import Pool
from saltpan.xarray._coding import Codec

_SLAB_BYTES = 2 << 20
"""Encoding a slab and checking it takes several copies."""

Slices = tuple[slice, ...]
Merge = Callable[[_dataset.Group], _dataset.Group]
"""What a write makes of a stored group."""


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


@dataclass(frozen=True)
class _Write:
    """Values, and their place in an array."""

    array: Array
    source: Source
    index: Slices = ()
    is_staged: bool = False
    """Whether the array is hidden until it is whole, and so needs no batch."""


class Writer:
    """Collects what is to be written under a name, and then writes it."""

    def __init__(self, pool: Pool, name: str, mode: str, root: str | None = None) -> None:
        self.pool, self._name, self._mode, self._root = pool, name, mode, root or name
        self._new = _dataset.Dataset([], {})
        self._first_position = 0
        self._merges: dict[str, Merge] = {}
        self._compared: list[_dataset.Variable] = []
        self._changes_groups = False
        self._writes: list[_Write] = []
        self._appends: list[tuple[_dataset.Variable, Source, int]] = []

    def create(self, group: str, variable: _dataset.Variable, first_position: int) -> None:
        """Add a variable, whose `data` is a `Source`, to the group of that full name."""
        path = f"{self._relative(group)}/{variable.path}".lstrip("/")
        self._new.variables.append(replace(variable, path=path))
        self._first_position = max(self._first_position, first_position)

    def set_group(self, name: str, merge: Merge, stored: _dataset.Dataset) -> None:
        """Give a group its attributes. `stored` is what lies under its name now."""
        path, old = self._relative(name), stored.groups[""]
        self._new.groups[path], self._merges[name] = merge(old), merge
        self._compared += stored.variables
        self._changes_groups |= not _dataset.same_group(self._new.groups[path], old)
        if not _holders(stored) and all(each.group != path for each in self._new.variables):
            self._new.variables.append(_dataset.marker(path))

    def overwrite(self, stored: _dataset.Variable, source: Source, index: Slices) -> None:
        """Replace part of a stored variable."""
        self._writes.append(_Write(_dataset.reopen(stored.data, self._root), source, index))

    def append(self, stored: _dataset.Variable, source: Source, axis: int) -> None:
        """Lengthen a stored variable."""
        self._appends.append((stored, source, axis))

    def commit(self, *, compute: bool) -> Any:
        """Write it all. If not `compute`, leaves the Dask arrays to the result."""
        # Only axis 0 can grow in place. For another, longer copies replace the stored arrays.
        is_rewrite = any(axis for _, _, axis in self._appends)
        # A Dask task cannot write into an append, so its rows are staged, and then copied.
        staged = [
            (old, source, axis)
            for old, source, axis in self._appends
            if is_rewrite or (compute and source.is_chunked)
        ]
        if self._mode == "w-":
            _staging.check_free(self.pool, self._name)
        if not (staged or self._new.variables):
            delayed = self._write_values({}, compute=compute)
            with self._merging_groups([]):
                pass
        else:
            with _staging.stage(self.pool, self._name, group_of=self._root) as stage:
                new = self._stage_new(stage)
                extended = self._stage_appends(stage, staged, is_rewrite)
                if is_rewrite:
                    self._appends.clear()
                    pairs = [(old.data, extended[old.path]) for old, _, _ in staged]
                    with stage.copying_in(pairs):
                        delayed = self._write_values({}, compute=compute)
                        with self._merging_groups(new):
                            stage.publish([*new, *extended.values()], [it.name for it, _ in pairs])
                else:
                    delayed = self._write_values(extended, compute=compute)
                    self._publish(stage, new)
        return delayed

    def _publish(self, stage: _staging.Stage, new: Sequence[Array]) -> None:
        if self._mode == "w-":
            stage.publish_new(new)
        elif self._mode == "w":
            with _staging.publish_lock(self.pool, self._name):
                stage.publish(new, _owners.replaceable(self.pool, self._name, self._root))
        else:
            with self._merging_groups(new):
                if new:
                    stage.publish(new)

    @contextlib.contextmanager
    def _merging_groups(self, new: Sequence[Array]) -> Iterator[None]:
        """Merge into the groups as they are now, round a block that publishes the `new` arrays.

        Others may have changed them since the write was planned, and each array has a whole copy.
        """
        if not (new or self._changes_groups):
            yield
            return
        with _staging.publish_lock(self.pool, self._name):
            self._check_compared()
            outdated: dict[str, _dataset.Group] = {}
            for name, merge in self._merges.items():
                try:
                    stored = _dataset.from_arrays(name, self.pool.snapshot(name).values())
                except NotFound:
                    continue
                path, group = self._relative(name), merge(stored.groups[""])
                if not _dataset.same_group(group, stored.groups[""]):
                    outdated |= {each.data.name: group for each in _holders(stored)}
                if not _dataset.same_group(group, self._new.groups[path]):
                    for array, variable in zip(new, self._new.variables, strict=True):
                        if variable.group == path:
                            _dataset.set_group(array, group)
            yield
            for name, group in outdated.items():
                _dataset.set_group(self.pool.open(name), group)

    def _check_compared(self) -> None:
        """New variables were fitted to the stored ones that share their dimensions."""
        dims = {dim for each in self._new.variables for dim in each.dims or ()}
        now = {info.id: info for info in self.pool._arrays(self._name, with_attrs=False)}
        for old in self._compared:
            info = now.get(old.data._id)
            for axis in (axis for axis, dim in enumerate(old.dims or ()) if dim in dims):
                if info is None or info.shape[axis] != old.shape[axis]:
                    raise Refused(
                        f"{old.data.name!r} was replaced or resized meanwhile; write again"
                    )

    def _relative(self, name: str) -> str:
        return name[len(self._name) :].lstrip("/")

    def _stage_new(self, stage: _staging.Stage) -> list[Array]:
        self._new.localise_dims()
        arrays = stage.create(self._new, self._first_position) if self._new.variables else []
        for array, variable in zip(arrays, self._new.variables, strict=True):
            if isinstance(variable.data, Source):
                self._writes.append(_Write(array, variable.data, is_staged=True))
        return arrays

    def _stage_appends(
        self,
        stage: _staging.Stage,
        appends: Sequence[tuple[_dataset.Variable, Source, int]],
        is_rewrite: bool,
    ) -> dict[str, Array]:
        """An array for each, by path: of the new rows, or with `is_rewrite` of the whole."""
        arrays = {}
        for old, source, axis in appends:
            start = old.shape[axis] if is_rewrite else 0
            longer = old.with_length(axis, start + source.variable.shape[axis])
            (arrays[old.path],) = stage.create(_dataset.Dataset([longer], {}))
            index = (*[slice(None)] * axis, slice(start, None))
            self._writes.append(_Write(arrays[old.path], source, index, is_staged=True))
        return arrays

    def _write_values(self, staged_rows: Mapping[str, Array], *, compute: bool) -> Any:
        """Whatever changes stored arrays does so in one commit, once Dask has done its part."""
        chunked = [each for each in self._writes if each.source.is_chunked]
        needs_batch = not all(each.is_staged for each in chunked)
        if compute:
            locks = (
                _open_batch(self.pool, self._writes) if needs_batch else contextlib.nullcontext()
            )
            with locks as batch:
                _store(chunked, batch, compute=True)
                self._write_from_memory(staged_rows, batch)
            return None
        self._write_from_memory({}, None)
        from dask.delayed import delayed

        def store_in_batch() -> None:
            with _open_batch(pool, chunked) as batch:
                _store(chunked, batch, compute=True)

        # A batch ends in the process that opened it, so a delayed one is a single task.
        pool = self.pool
        if needs_batch:
            return delayed(store_in_batch, pure=False)()
        return delayed(_done)(_store(chunked, None, compute=False))

    def _write_from_memory(self, staged_rows: Mapping[str, Array], batch: str | None) -> None:
        """One transaction. Appended Dask arrays that are not staged leave their rows unwritten."""
        eager = [each for each in self._writes if not each.source.is_chunked]
        ranges = [each.array.write(each.index) for each in eager]
        for old, source, _ in self._appends:
            ranges.append(_dataset.reopen(old.data, self._root).append(source.variable.shape[0]))
        if not ranges:
            return
        with self.pool.transaction(*ranges, batch=batch).copying() as transaction:
            for number, each in enumerate(eager):
                transaction._write_all(each.source.slabs(), number)
            for number, (old, source, _) in enumerate(self._appends, len(eager)):
                if old.path in staged_rows:
                    _staging.append_rows(transaction, number, staged_rows[old.path])
                elif not source.is_chunked:
                    transaction._write_all(source.slabs(), number)


def _holders(stored: _dataset.Dataset) -> list[_dataset.Variable]:
    """The arrays that carry the attributes of its root."""
    return [each for each in stored.variables + stored.markers if not each.group]


@contextlib.contextmanager
def _open_batch(pool: Pool, writes: Sequence[_Write]) -> Iterator[str]:
    """A batch that locks all its regions at once, so that two such writes take turns."""
    with pool.batch() as batch:
        regions = [each.array.write(each.index) for each in writes if not each.is_staged]
        # A region of more runs than one range may have is locked a chunk at a time instead.
        with contextlib.suppress(ValueError), pool.transaction(*regions, batch=batch).copying():
            pass
        yield batch.id


def _store(chunked: Sequence[_Write], batch: str | None, *, compute: bool) -> Any:
    if not chunked:
        return None
    import dask.array

    sources: Any = [each.source.variable.data for each in chunked]
    targets: Any = [
        _Target(each.array, each.source.codec, None if each.is_staged else batch)
        for each in chunked
    ]
    regions: Any = [each.index or None for each in chunked]
    return dask.array.store(sources, targets, lock=False, regions=regions, compute=compute)


def _done(*_: object) -> None:
    """The task that waits for all the others."""
