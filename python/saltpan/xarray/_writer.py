"""Carrying out a write to a dataset in one commit."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
import xarray as xr

from saltpan import _dataset, _locks, _staging
from saltpan._receipt_tables import origin_of
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import AlreadyExists, Conflict, Refused
from saltpan.pool import Pool
from saltpan.xarray._additions import Additions
from saltpan.xarray._chunks import open_batch, store_chunks
from saltpan.xarray._labels import Given, Labels, Place, Slices, refusing_if_replaced
from saltpan.xarray._repeats import DatasetKey
from saltpan.xarray._values import Source, Write

_TAIL_LABELS = 16


@dataclass(frozen=True)
class End:
    """Where an append found a variable to end."""

    id: int
    length: int
    origin: int
    """See `_receipt_tables.origin_of`."""
    seen_at: int = field(compare=False)
    labels: bytes = field(compare=False)
    """The last few, if it is an index."""


class Writer:
    """Collects what is to be written under a name, and then writes it."""

    def __init__(self, pool: Pool, name: str, mode: str, root: str | None = None) -> None:
        self.pool, self._name, self._mode, self._root = pool, name, mode, root or name
        self.labels = Labels()
        self.additions = Additions(pool, name)
        self.key: DatasetKey | None = None
        """The append's, whose receipt goes into the same commit."""
        self.has_new_labels = False
        """Whether it appends labels by which its repeat would be known."""
        self._new = self.additions.dataset
        self._writes: list[Write] = []
        self._appends: list[tuple[_dataset.Variable, Source, int]] = []

    def overwrite(self, stored: _dataset.Variable, source: Source, index: Slices) -> None:
        """Replace part of a stored variable."""
        live = _dataset.reopen(stored.data)
        self._writes.append(Write(live, source, index, stored.data.version))

    def append(self, stored: _dataset.Variable, source: Source, axis: int) -> None:
        """Lengthen a stored variable."""
        self._appends.append((stored, source, axis))

    @property
    def is_rewrite(self) -> bool:
        """Only axis 0 can grow in place. For another, longer copies replace the stored arrays."""
        return any(axis for _, _, axis in self._appends)

    def ends(self) -> dict[str, End]:
        """Of the stored variables that are to be lengthened, by path."""
        return {
            old.path: End(
                old.data._id,
                (n := old.shape[axis]),
                origin_of(old.data._describe()),
                old.data.version,
                _tail(old, n),
            )
            for old, _, axis in self._appends
        }

    def follow(self, ends: Mapping[str, End], revision: Revision) -> None:
        """Make an append that was planned anew depend on the rows that its call found.

        Another append may have rewritten a variable, so it need not be the same array.
        """
        for now, _, axis in self._appends:
            if (
                (then := ends.get(now.path)) is None
                or origin_of(now.data._describe()) != then.origin
                or now.shape[axis] < then.length
                or (now.data._id != then.id and _tail(now, then.length) != then.labels)
            ):
                raise Refused(f"{self._name!r} was truncated or replaced meanwhile; append again")
            revision.expect(now.data._id, truncation=then.seen_at)

    def commit(self, revision: Revision, *, compute: bool, template: bool = False) -> Any:
        """Write it all in one commit. If not `compute`, leaves the Dask arrays to the result."""
        is_rewrite = self.is_rewrite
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
            stack.enter_context(refusing_if_replaced(self.pool, self._name, self.labels.seen))
            stage, new, extended = None, [], {}
            if staged or self.additions.has_new_nodes:
                stage = stack.enter_context(
                    _staging.stage(self.pool, self._name, group_of=self._root, revision=revision)
                )
                new = self._stage_new(stage)
                extended = self._stage_appends(stage, staged, is_rewrite)
            if stage and is_rewrite:
                pairs = [(old.data, extended[old.path]) for old, _, _ in staged]
                scopes = self.key.scopes if self.key else None
                stack.enter_context(stage.copying_in(pairs, scopes=scopes))
            elif self.key:
                self.key.mark(revision)
            rest = None if compute or template else self._rest(new)
            appends = [] if is_rewrite else self._appends
            stack.enter_context(self._writing(revision, appends, extended, compute=compute))
            if stage and self._mode == "w-":
                stage.publish_new(new)
            elif stage or self._appends or self._new.groups:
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
            with _locks.publish_lock(self.pool, self._name, revision) as is_held:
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

        def is_apart(labels: Given, write: Write) -> bool:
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
        from saltpan.xarray._delayed import delay  # It needs Dask.

        eager = (each.array for each in self._writes if not each.source.is_chunked)
        done = {each._id for each in eager if each.name not in self.labels.coordinates}
        labels = self.labels.for_delayed_chunks(new, done)
        for array, each in zip(new, self._new.variables, strict=True):
            name = f"{self._name}/{each.path}"
            if each.data.is_chunked or name in self.labels.coordinates:
                labels.rely_on(array, name)
            if name in self.labels.coordinates and not each.data.is_chunked:
                labels.keep(Place(array, tuple(map(slice, each.shape)), 0), each.data.slabs())
        check = partial(labels.check, pool=self.pool, name=self._name)
        return delay(self.pool, self._writes, check, labels.stripes())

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
        self._new.localise_names()
        arrays = stage.create(self._new) if self.additions.has_new_nodes else []
        for array, variable in zip(arrays, self._new.variables, strict=True):
            self._writes.append(Write(array, variable.data, is_staged=True))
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
            self._writes.append(Write(arrays[old.path], source, index, is_staged=True))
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
            rows = source.variable.shape[0]  # The revision looks out for a repeat.
            ranges.append(_dataset.reopen(old.data).append(rows, allow_repeats=True))
        for each in (each for each in (*chunked, *eager) if not each.is_staged):
            each.expect(revision)
        with contextlib.ExitStack() as stack:
            batch = None
            stripes = self.labels.stripes()
            if stripes or not all(each.is_staged for each in chunked):
                writes = [*chunked, *eager]
                batch = stack.enter_context(open_batch(self.pool, revision, writes, stripes))
            store_chunks(chunked, batch)
            if not (ranges or self.key):
                yield
                return
            transaction = self.pool.transaction(*ranges, batch=batch)
            transaction._keys = [self.key.key] if self.key else []
            is_visible = appends or self.key or not all(each.is_staged for each in eager)
            is_carrier = not batch and is_visible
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


def _tail(variable: _dataset.Variable, length: int) -> bytes:
    """The labels at which an index of this length would end, and their units. Others have none."""
    if variable.dims != (variable.name,):
        return b""
    raw = variable.read((slice(max(length - _TAIL_LABELS, 0), length),))
    return raw.tobytes() + repr(variable.attrs.get("units")).encode()


def _chunked(variable: xr.Variable) -> xr.Variable:
    """As a Dask array that stays as it is now."""
    if variable.chunks is not None:
        return variable
    return xr.Variable(variable.dims, np.array(variable.values)).chunk()
