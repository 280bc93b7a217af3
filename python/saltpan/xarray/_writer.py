"""Carrying out a write to a dataset in one commit."""

from __future__ import annotations

import contextlib
import secrets
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from saltpan import _dataset, _indexing, _locks, _staging
from saltpan._dask import moving_off_a_dead_node, once_a_batch_is_free
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.batch import Batch
from saltpan.errors import (
    AlreadyExists,
    Conflict,
    Error,
    NotFound,
    OutcomeUnknown,
    Refused,
    Unavailable,
)
from saltpan.pool import Pool
from saltpan.transaction import Transaction
from saltpan.xarray._additions import Additions
from saltpan.xarray._coding import Codec
from saltpan.xarray._labels import Given, Labels, Place, Slices, digest
from saltpan.xarray._receipt import Receipt

_SLAB_BYTES = 2 << 20
"""Encoding a slab and checking it takes several copies."""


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
class _Write:
    """Values, and their place in an array."""

    array: Array
    source: Source
    index: Slices = ()
    seen_at: int = 0
    """The version at which that place was found."""
    is_staged: bool = False
    """Whether the array is hidden until it is whole, and so needs no batch."""

    def expect(self, revision: Revision) -> None:
        """After a truncation, its place may be that of other times."""
        name = self.array.name if self.is_staged else None
        revision.expect(self.array._id, name, truncation=self.seen_at)

    def is_untouched(self) -> bool:
        """Whether its place is as it was found."""
        return not self.array._has_changed(self.index, self.seen_at)


@dataclass(frozen=True)
class _Seen:
    """What a chunk's range held, with its lock taken."""

    version: int
    digest: bytes


class _WouldOverwrite(Exception):
    """A delayed chunk has found other values in its range. Its argument is a `_Seen`."""


_PutOff = tuple[Slices, Any, _Seen]
"""A chunk's index, its values, and what they are to replace."""


@dataclass(frozen=True)
class _Target:
    """An array as Dask writes to it: each chunk is encoded where it was computed.

    A task that Dask has given up may wake at any time. By then its batch has ended, its array has
    lost its hidden name, or its `receipt` is there, and so it cannot commit. But a computation
    that has failed leaves no receipt, and its running tasks go on. So there, a chunk overwrites
    only in a second task, which Dask does not start after a failure, and only what the first saw.
    """

    array: Array
    codec: Codec
    fence: Revision
    batch: str | None
    receipt: Receipt | None
    seen_at: int
    check_labels: Callable[[Revision], None] | None

    def __setitem__(self, index: Any, values: Any) -> None:
        self._write(index, values, None)

    def fill(self, values: Any, index: Slices, region: Slices) -> _PutOff | None:
        """A delayed chunk's first task."""
        from dask.array.optimization import fuse_slice

        if region:
            index = fuse_slice(region, index)  # type: ignore[no-untyped-call]
        try:
            if np.size(values):
                self[index] = values
        except _WouldOverwrite as found:
            return index, values, found.args[0]
        return None

    def overwrite(self, put_off: _PutOff | None, _apart: object) -> None:
        """Its second task."""
        if put_off:
            self._write(*put_off)

    def _write(self, index: Any, values: Any, seen: _Seen | None) -> None:
        pool, raw = self.array.pool, self.codec.encode(np.asarray(values))
        write = pool.transaction(self.array.write(index), batch=self.batch)
        write._is_fenced = self.receipt is None
        if self.batch is None:
            self.fence.attach(write)
        if self.receipt is None:
            self.array._assign(write, raw)
            return
        check = partial(self._check_locked, write, index, raw, seen)
        with _written_in_part(pool):
            self.receipt.once(
                partial(self.array._assign, write, raw, check),
                partial(self._reverts_nothing, index, raw),
            )

    def _check_locked(
        self, write: Transaction[Any], index: Any, raw: NDArray[Any], seen: _Seen | None
    ) -> None:
        if not self.array._is_written(index):
            return
        # A write that has relabelled a new variable has written it too.
        if self.check_labels:
            self.check_labels(Revision(self.array.pool))
        if seen and not self.array._has_changed(index, seen.version):
            return
        now = _Seen(write.version or 0, digest([self.array[index]]))
        if now.digest == digest([np.asarray(raw, self.array.dtype)]):
            return
        if seen is None:
            raise _WouldOverwrite(now)
        # An append counts as a change, and so may a neighbour's write. Only the values can tell.
        if now.digest != seen.digest:
            raise Refused(f"its part of {self.array.name!r} was written by another meanwhile")

    def _reverts_nothing(self, index: Any, raw: NDArray[Any]) -> bool:
        if not self.array._has_changed(index, self.seen_at):
            return True
        return bool(self.array[index].tobytes() == np.asarray(raw, self.array.dtype).tobytes())


class Writer:
    """Collects what is to be written under a name, and then writes it."""

    def __init__(self, pool: Pool, name: str, mode: str, root: str | None = None) -> None:
        self.pool, self._name, self._mode, self._root = pool, name, mode, root or name
        self.labels = Labels()
        self.additions = Additions(pool, name)
        self._new = self.additions.dataset
        self._writes: list[_Write] = []
        self._appends: list[tuple[_dataset.Variable, Source, int]] = []

    def overwrite(self, stored: _dataset.Variable, source: Source, index: Slices) -> None:
        """Replace part of a stored variable."""
        live = _dataset.reopen(stored.data)
        self._writes.append(_Write(live, source, index, stored.data.version))

    def append(self, stored: _dataset.Variable, source: Source, axis: int) -> None:
        """Lengthen a stored variable."""
        self._appends.append((stored, source, axis))

    def lengths(self) -> dict[int, int]:
        """Of the stored variables that are to be lengthened, by their arrays' ids."""
        return {old.data._id: old.shape[axis] for old, _, axis in self._appends}

    def commit(self, revision: Revision, *, compute: bool, template: bool = False) -> Any:
        """Write it all in one commit. If not `compute`, leaves the Dask arrays to the result."""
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
        elif self.additions.has_new_nodes:
            _staging.check_may_publish(self.pool, self._name)
        if not compute:
            self._keep_labels_with_values(template=template)
        with revision, contextlib.ExitStack() as stack:
            stage, new, extended = None, [], {}
            if staged or self.additions.has_new_nodes:
                stage = stack.enter_context(
                    _staging.stage(self.pool, self._name, group_of=self._root, revision=revision)
                )
                new = self._stage_new(stage)
                extended = self._stage_appends(stage, staged, is_rewrite)
            if stage and is_rewrite:
                pairs = [(old.data, extended[old.path]) for old, _, _ in staged]
                stack.enter_context(stage.copying_in(pairs))
            rest = None if compute else self._rest(new)
            appends = [] if is_rewrite else self._appends
            stack.enter_context(self._writing(revision, appends, extended, compute=compute))
            if stage and self._mode == "w-":
                stage.publish_new(new)
            elif stage or self._appends or self.additions.changes_groups:
                self._publish(revision, stage, new)
            else:
                self.labels.check(revision, self.pool, self._name)
                revision.commit()
        return rest

    def _publish(
        self, revision: Revision, stage: _staging.Stage | None, new: Sequence[Array]
    ) -> None:
        """Writers of a dataset that does not exist yet have nothing to lock. The second retries."""
        for is_last_try in (revision.is_carried, True):
            with _locks.publish_lock(self.pool, self._name) as is_held:
                try:
                    with revision.attempt():
                        self._fit_to_dataset(revision, stage, new)
                        self.labels.check(revision, self.pool, self._name)
                        return revision.commit()
                except (AlreadyExists, Conflict):
                    if is_held or is_last_try:
                        raise

    def _keep_labels_with_values(self, *, template: bool) -> None:
        """Dask arrays are written later, or never. Meanwhile no value may have wrong labels."""

        def is_apart(labels: Given, write: _Write) -> bool:
            if write.source.is_chunked == labels.is_chunked or not labels.labels(write.array):
                return False
            if write.source.is_chunked:
                return write.array._is_written(write.index)
            return write.array.name not in self.labels.coordinates

        changed = [
            labels
            for labels in self.labels.replaced
            if any(is_apart(labels, each) for each in self._writes)
            and labels.place.is_written()
            and labels.relabels()
        ]
        if not changed:
            return
        new_dims = [{*(each.dims or ())} for each in self._new.variables]
        if template or any(it.dims <= dims for it in self.labels.replaced for dims in new_dims):
            raise ValueError(
                f"the coordinate {changed[0].place.array.name!r} would change at another time than "
                "its values; compute this write at once, or use mode='w'"
            )
        # All that changes stored arrays is left to the delayed write, which is one commit.
        for labels in changed:
            self.labels.keep(labels.place, [labels.place.read()])
        self.labels.replaced = [
            replace(each, variable=_chunked(each.variable)) for each in self.labels.replaced
        ]
        self._writes = [
            replace(each, source=Source(_chunked(each.source.variable), each.source.codec))
            for each in self._writes
        ]

    def _rest(self, new: Sequence[Array]) -> Any:
        """The delayed chunks. They need the labels, including those of new coordinates."""
        labels = self.labels.for_delayed_chunks(new)
        for array, each in zip(new, self._new.variables, strict=True):
            if f"{self._name}/{each.path}" in self.labels.coordinates and not each.data.is_chunked:
                labels.keep(Place(array, tuple(map(slice, each.shape)), 0), each.data.slabs())
        check = partial(labels.check, pool=self.pool, name=self._name)
        return _delay(self.pool, self._writes, check, labels.stripes())

    def _fit_to_dataset(
        self, revision: Revision, stage: _staging.Stage | None, new: Sequence[Array]
    ) -> None:
        """Make the commit depend on the dataset as it is now."""
        if stage and self._mode == "w":
            self.additions.replace_dataset(stage, new)
            return
        grown = {old.dims[axis] for old, _, axis in self._appends if old.dims}
        seen_at = self.additions.join_dataset(revision, stage, new, grown)
        if seen_at is not None and (new or self._appends):
            self.labels.expect_kept(revision, seen_at)

    def _stage_new(self, stage: _staging.Stage) -> list[Array]:
        self._new.localise_dims()
        arrays = stage.create(self._new) if self.additions.has_new_nodes else []
        for array, variable in zip(arrays, self._new.variables, strict=True):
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

    @contextlib.contextmanager
    def _writing(
        self,
        revision: Revision,
        appends: Sequence[tuple[_dataset.Variable, Source, int]],
        staged_rows: Mapping[str, Array],
        *,
        compute: bool,
    ) -> Iterator[None]:
        """Write the values. The block is to commit those of stored arrays, with the revision.

        Appended Dask arrays that are not staged leave their rows unwritten.
        """
        chunked = [each for each in self._writes if compute and each.source.is_chunked]
        eager = [each for each in self._writes if not each.source.is_chunked]
        ranges = [each.array.write(each.index) for each in eager]
        for old, source, _ in appends:
            revision.expect(old.data._id, old.data.name, length=old.data.version)
            ranges.append(_dataset.reopen(old.data).append(source.variable.shape[0]))
        for each in (each for each in (*chunked, *eager) if not each.is_staged):
            each.expect(revision)
        with contextlib.ExitStack() as stack:
            batch = None
            stripes = self.labels.stripes()
            if stripes or not all(each.is_staged for each in chunked):
                writes = [*chunked, *eager]
                batch = stack.enter_context(_open_batch(self.pool, revision, writes, stripes))
            _store(chunked, batch=batch)
            if not ranges:
                yield
                return
            transaction = self.pool.transaction(*ranges, batch=batch)
            is_carrier = not batch and (appends or not all(each.is_staged for each in eager))
            if is_carrier:
                stack.enter_context(revision.carried_by(transaction))
            with contextlib.nullcontext() if is_carrier else transaction.copying():
                for number, each in enumerate(eager):
                    transaction._write_all(each.source.slabs(), number)
                for number, (old, source, _) in enumerate(appends, len(eager)):
                    if old.path in staged_rows:
                        _staging.append_rows(transaction, number, staged_rows[old.path])
                    elif not source.is_chunked:
                        transaction._write_all(source.slabs(), number)
            yield


def _chunked(variable: xr.Variable) -> xr.Variable:
    """As a Dask array that stays as it is now."""
    if variable.chunks is not None:
        return variable
    return xr.Variable(variable.dims, np.array(variable.values)).chunk()


@contextlib.contextmanager
def _open_batch(
    pool: Pool, revision: Revision, writes: Sequence[_Write], stripes: Sequence[Place]
) -> Iterator[str]:
    """A batch that locks all its regions at once, so that two such writes take turns."""
    with contextlib.ExitStack() as stack:

        def begin() -> Batch:
            stack.enter_context(revision.carried_by(batch := pool.batch()))
            return batch

        batch = once_a_batch_is_free(begin)
        regions = {it.array._id: it.array.write(it.index) for it in writes if not it.is_staged}
        regions |= {it.array._id: it.array.write(it.index) for it in stripes}
        # A region of more runs than one range may have is locked a chunk at a time instead.
        too_many = contextlib.nullcontext() if stripes else contextlib.suppress(ValueError)
        try:
            with too_many, pool.transaction(*regions.values(), batch=batch).copying():
                pass
            yield batch.id
        except NotFound as error:
            if f"no open batch {batch.id}:" not in str(error):
                raise
            # The caller named no batch. It has ended unpublished, as when its node loses its lease.
            raise Refused("the write was given up, so nothing was changed; run it again") from error


def _store(
    chunked: Sequence[_Write],
    batch: str | None = None,
    receipt: Receipt | None = None,
    check_labels: Callable[[Revision], None] | None = None,
) -> Any:
    """With a `receipt`, it only returns the tasks."""
    if not chunked:
        return None
    import dask.array

    targets: Any = []
    for each in chunked:
        each.expect(fence := Revision(each.array.pool))
        if receipt:
            fence.expect_absent(receipt.name)
        own_batch = None if each.is_staged else batch
        targets.append(
            _Target(
                each.array, each.source.codec, fence, own_batch, receipt, each.seen_at, check_labels
            )
        )
    sources: Any = [each.source.variable.data for each in chunked]
    if receipt:
        return list(map(_in_two_tasks, sources, targets, (each.index for each in chunked)))
    regions: Any = [each.index or None for each in chunked]
    return dask.array.store(sources, targets, lock=False, regions=regions)


def _overwrite_block(target: _Target, ndim: int, put_off: _PutOff | None, apart: object) -> Any:
    """Dask joins the results, and its older versions need arrays for that."""
    target.overwrite(put_off, apart)
    return np.empty((0,) * ndim)


def _fill_block(
    target: _Target, slices: Any, region: Slices, values: Any, block_id: Any = None
) -> _PutOff | None:
    return target.fill(values, slices[block_id], region)


def _in_two_tasks(source: Any, target: _Target, region: Slices) -> Any:
    """Like a delayed `dask.array.store`, with two tasks for each chunk that Dask cannot fuse."""
    import dask.array
    from dask.highlevelgraph import HighLevelGraph
    from dask.layers import ArraySliceDep

    token = secrets.token_hex(16)
    fill, name = (f"{step}-{token}" for step in ("store", "overwrite"))
    apart = "saltpan-apart"
    first = source.map_blocks(
        partial(_fill_block, target, ArraySliceDep(source.chunks), region),
        name=fill,
        meta=source._meta,
    )
    # Dask fuses layers that are blockwise, and a task that has only one dependency.
    tasks: dict[Any, Any] = {apart: 0}
    overwrite = partial(_overwrite_block, target, source.ndim)
    for block in np.ndindex(*source.numblocks):
        tasks[(name, *block)] = (overwrite, (first.name, *block), apart)
    graph = HighLevelGraph.from_collections(name, tasks, dependencies=[first])
    return dask.array.Array(graph, name, source.chunks, meta=source._meta)  # type: ignore[no-untyped-call]


def _delay(
    pool: Pool,
    writes: Sequence[_Write],
    check_labels: Callable[[Revision], None],
    stripes: Sequence[Place],
) -> Any:
    """A `dask.delayed` that writes the Dask arrays once, after the new arrays have their names."""
    from dask.delayed import delayed

    chunked, receipt = [each for each in writes if each.source.is_chunked], Receipt(pool)
    # The caller may go on to change its Dask arrays in place.
    published = [
        replace(
            each, is_staged=False, source=Source(each.source.variable.copy(), each.source.codec)
        )
        for each in chunked
    ]

    def store_in_batch() -> None:
        with Revision(pool) as revision, _open_batch(pool, revision, published, stripes) as batch:
            _store(published, batch=batch)
            for each in published:
                each.expect(revision)
            check_labels(revision)
            revision.leave_receipt(receipt.name)
            revision.commit()

    def is_unmade() -> bool:
        return all(each.is_untouched() for each in published)

    def store_once() -> None:
        with moving_off_a_dead_node(pool):
            receipt.once(store_in_batch, is_unmade)

    def finish(*_: object) -> None:
        with _written_in_part(pool), contextlib.suppress(AlreadyExists):
            if chunked:
                pool.create(receipt.name, 0, "u1", mode=0o600)

    # A batch ends in the process that opened it, so a delayed one is a single task.
    if not all(each.is_staged for each in chunked):
        return delayed(store_once, pure=False)()
    return delayed(finish, pure=False)(
        _store(published, receipt=receipt, check_labels=check_labels)
    )


@contextlib.contextmanager
def _written_in_part(pool: Pool) -> Iterator[None]:
    """The delayed chunks of new variables commit one by one, so none can speak for the others."""
    try:
        with moving_off_a_dead_node(pool):
            yield
    except (OutcomeUnknown, Refused, Unavailable) as error:
        raise Error(f"some chunks may be written, so compute it again. Of one: {error}") from error
