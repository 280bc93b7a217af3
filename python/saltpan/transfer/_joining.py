"""Importing many files as one dataset, joined along a dimension.

One process leads: it checks the files, makes the staged arrays, and publishes them. Any number may
help with the copying. The files are cut into tasks, each with one byte in a staged array. Its lock
says that a process is at it. Its value, which is committed with the task's data, says that the task
is done, so an import that was killed resumes.
"""

import contextlib
import hashlib
import os
import secrets
import time
import warnings
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from saltpan import _dataset, _encoding, _locks, _native, _staging
from saltpan._dataset import Dataset
from saltpan._staging import Stage
from saltpan.array import Array
from saltpan.errors import Error, NotFound, Unavailable
from saltpan.pool import Pool
from saltpan.transaction import Transaction
from saltpan.transfer import _planning
from saltpan.transfer._chunked import Tile
from saltpan.transfer._coding import Coding, InexactError
from saltpan.transfer._copying import (
    MOST_TILE_BYTES,
    OpenRange,
    SourceError,
    copy_variables,
    read_tile,
    tile_shape,
    tiles,
)
from saltpan.transfer._formats import Reader, check_unchanged, fingerprint
from saltpan.transfer._planning import Summary

_TASK_BYTES = (16 << 20, 128 << 20)
_TASKS = 16
"""Within those bounds, enough to keep a few processes busy until the end."""
_TASK_FILES = 32
"""All the files of a task are open at once."""
_CHECKED_FILES = 8
_LEADER_WAIT_S = 30

MapFunction = Callable[..., Iterable[Any]]
"""`map`, or an executor's."""

_RETURNED: set[str] = set()
"""The records of appends whose calls have returned to this process. It repeats those on purpose."""


@dataclass
class Join:
    """One import of many files."""

    pool: Pool
    paths: Sequence[Path]
    name: str
    dim: str
    reader: Reader
    append: bool
    recode: Collection[str]
    lossy: Collection[str]
    allow_repeats: bool
    jobs: int
    start: int | None = None

    def lead(self, executor: Executor | None, progress: bool) -> list[str]:
        """Do all that is left of it, and return the arrays' names."""
        mapper: MapFunction = map if executor is None else executor.map
        key = self._key()
        with contextlib.ExitStack() as stack:
            if not self.append:
                _staging.check_free(self.pool, self.name)
            receipts, records = stack.enter_context(self._acknowledging())
            stage = stack.enter_context(_staging.stage(self.pool, self.name, key))
            files = self._summarize(mapper, progress)
            if self.append:
                stack.enter_context(_locks.append_lock(self.pool, self.name))
                stored = _dataset.read(self.pool.snapshot(self.name), self.name)
                old = Summary.of(repr(self.name), stored, self.dim)
                stem = f"{_staging.RESUMABLE_PREFIX}receipt-{key}-"
                receipts += _staging.receipts(self.pool, stem)
                place = self._find_place(key, receipts, stored, old, files)
                if self._could_repeat(files):
                    records[_record_stem(key) + secrets.token_hex(8)] = place
                if place < old.length:
                    return [
                        f"{self.name}/{path}" for path in old.forms if path not in old.checksums
                    ]
                receipts.append(stem + secrets.token_hex(8))  # Others can guess the key.
                stage.revision.leave_receipt(receipts[-1], start=old.length)
                layout, start = self._plan_append(stored, old, files)
                for each in (v.data for v in stored.variables if v.path in files[0].checksums):
                    stage.revision.expect(each._id, each.name, bytes=each.version)
                arrays = self._create(stage, layout, files, start or 0)
            else:
                _planning.check(files, self.dim, append=False, allow_repeats=self.allow_repeats)
                with self.reader.open(self.paths[0]) as first:
                    layout = _planning.joined_layout(first, files, self.dim, None)
                    arrays = self._create(stage, layout, files, 0)
            done = stage.open(f"{stage.home}/done")
            with tqdm(desc="copying", total=len(done), unit="task", disable=not progress) as bar:
                for timeout in (0, None):  # What no helper has taken, then what they have left.
                    for _ in self._work(stage, timeout, mapper):
                        bar.update(int(done[:].sum()) - bar.n)
            for path, file in zip(self.paths, files, strict=True):
                check_unchanged(path, file.fingerprint)
            if not self.append:
                stage.publish_new(arrays)
            elif start is None:
                self._append_rows(stage, stored, layout, arrays)
            else:
                self._replace(stage, stored, layout, arrays)
        return [f"{self.name}/{each.path}" for each in layout.variables]

    def help(self, executor: Executor | None) -> None:
        """Copy files for the leader, until none is left or it has ended."""
        find = partial(_staging.resumable_home, self.pool, self._key())
        deadline, has_met = time.monotonic() + _LEADER_WAIT_S, False
        while f"{(home := find())}/done" not in self.pool or not has_met:
            if _staging.is_held(self.pool, home):
                deadline, has_met = time.monotonic() + 1, True
            elif time.monotonic() > deadline:
                if has_met or self._is_imported():
                    return
                raise RuntimeError(
                    "nothing was imported: this task only helps, and no other task has run the "
                    f"same command within {_LEADER_WAIT_S} s; with files of its own, pass "
                    "`--no-helper`"
                )
            time.sleep(0.2)
        try:
            mapper: MapFunction = map if executor is None else executor.map
            for _ in self._work(Stage(self.pool, home, self.name), 0, mapper):
                pass
        except Error:
            if f"{home}/done" in self.pool and self.pool.list(f"{home}/new"):
                raise  # Otherwise the leader has ended, and reports how.

    def _is_imported(self) -> bool:
        """Whether the dataset ends with the files' values: the leader may have been quick."""
        with contextlib.suppress(NotFound), self.pool.snapshot(self.name) as snapshot:
            return self._are_stored(_dataset.read(snapshot, self.name), 0)
        return False

    def _are_stored(self, stored: Dataset, later: int) -> bool:
        """Whether the files' values are the end of a dataset, but for `later` steps."""
        with contextlib.suppress(SourceError):
            for path in reversed(self.paths):
                with self.reader.open(path) as file:
                    joined = [
                        v for v in file.variables if v.axis(self.dim) is not None and v.nbytes
                    ]
                    one = replace(self, paths=[path])
                    if not all(one._is_stored(stored, file, each, later) for each in joined):
                        return False
                    later += max((v.shape[v.axis(self.dim) or 0] for v in joined), default=0)
            return True
        return False

    def _is_stored(
        self, stored: Dataset, file: Dataset, given: _dataset.Variable, later: int
    ) -> bool:
        """Whether a file's variable is the end of the stored one, but for `later` steps."""
        axis = given.axis(self.dim) or 0
        kept = next((each for each in stored.variables if each.path == given.path), None)
        if kept is None or kept.dims != given.dims:
            return False
        start = kept.shape[axis] - later - given.shape[axis]
        if start < 0 or kept.with_length(axis, given.shape[axis]).shape != given.shape:
            return False
        values = _Concatenation(self, [file], given.path, axis, Coding.of(kept, stored))
        shape = tile_shape(given.shape, given.dtype.itemsize, None, _TASK_BYTES[0] // 4)
        for tile in tiles(given.shape, shape):
            span = slice(tile[axis].start + start, tile[axis].stop + start)
            found = kept.read((*tile[:axis], span, *tile[axis + 1 :]))
            expected = np.asarray(values[tile], kept.dtype)
            if not np.array_equal(found, expected, equal_nan=kept.dtype.kind in "fcmM"):
                return False
        return True

    def _key(self) -> str:
        """Equal for the same command. Every helper works it out, so it looks into no store."""
        files = [(str(p.resolve()), p.stat().st_size, p.stat().st_mtime_ns) for p in self.paths]
        flags = [*map(sorted, (self.reader.drop, self.recode, self.lossy)), self.reader.attrs]
        command = (self.name, self.dim, self.append, flags, os.getuid(), files)
        return hashlib.sha256(repr(command).encode()).hexdigest()[:32]

    def _summarize(self, mapper: MapFunction, progress: bool) -> list[Summary]:
        starts = range(0, len(self.paths), _CHECKED_FILES)
        parts = [replace(self, paths=self.paths[at : at + _CHECKED_FILES]) for at in starts]
        summaries = chain.from_iterable(mapper(Join._summarize_all, parts))
        return list(tqdm(summaries, "checking", len(self.paths), unit="file", disable=not progress))

    def _summarize_all(self) -> list[Summary]:
        summaries = []
        for path in self.paths:
            before = fingerprint(path)
            with self.reader.open(path) as dataset:
                try:
                    summary = Summary.of(str(path), dataset, self.dim)
                except (OSError, RuntimeError) as error:
                    raise OSError(f"cannot read {path}, so it is damaged: {error}") from error
            summaries.append(replace(summary, fingerprint=before))
        return summaries

    @contextlib.contextmanager
    def _acknowledging(self) -> Iterator[tuple[list[str], dict[str, int]]]:
        """An append's receipts go last of all, so that a run which is cut short leaves them.

        It can still be killed after that. So records take their place, each with its first step.
        """
        receipts: list[str] = []
        records: dict[str, int] = {}
        yield receipts, records
        with contextlib.suppress(Error, KeyboardInterrupt):  # It is too late to run it again.
            for name, start in records.items():
                self.pool.create(name, 0, "u1", attrs={"start": start}, mode=0o600)
            for name in receipts:
                self.pool.delete(name)
            _RETURNED.update(records)

    def _could_repeat(self, files: Sequence[Summary]) -> bool:
        """Whether the same command would pass the check for repeated labels once more."""
        return self.allow_repeats or not any(_planning.shows_repeats(it, self.dim) for it in files)

    def _find_place(
        self, key: str, receipts: Sequence[str], stored: Dataset, old: Summary, files: list[Summary]
    ) -> int:
        """The files' first step: the dataset's end, unless a run that was cut short put them in."""
        if self.start == old.length:
            return old.length
        records = _staging.receipts(self.pool, _record_stem(key))
        if (start := self._appended_at(receipts, records, stored, old, files)) is not None:
            return start
        if self.start is not None:
            raise ValueError(
                f"{self.name!r} has {old.length} steps, so the files cannot start at step "
                f"{self.start}; look whether it has them already"
            )
        starts = self._held_starts(records, old, files)
        known = self._held_starts(_RETURNED.intersection(records), old, files)
        if starts and max(starts) not in known:
            later = old.length - max(starts) - sum(each.length for each in files)
            note = "" if self._are_stored(stored, later) else ", but that has other values now"
            raise ValueError(
                f"these files were appended to {self.name!r} already, at step {max(starts)}"
                f"{note}; to append them once more, pass `--start {old.length}`"
            )
        return old.length

    def _held_starts(self, names: Iterable[str], old: Summary, files: list[Summary]) -> list[int]:
        """Of the places that these receipts or records give, those where the files may still be."""
        starts = [self.pool.open(name).attrs["start"] for name in names]
        return [start for start in starts if start < old.length and old.holds(files, start)]

    def _appended_at(
        self,
        receipts: Sequence[str],
        records: Sequence[str],
        stored: Dataset,
        old: Summary,
        files: list[Summary],
    ) -> int | None:
        """Where a run that was cut short has committed these files, if they are still there."""
        if not (starts := self._held_starts(receipts, old, files)):
            return None
        last = old.length - sum(each.length for each in files)
        if not old.labels and not any(self._are_stored(stored, last - at) for at in starts):
            for name in (*records, *receipts):
                self.pool.delete(name)
            raise ValueError(
                f"a run that was cut short had appended these files to {self.name!r} at step "
                f"{starts[0]}, which now has other values; look, and run it again to append them"
            )
        warnings.warn(
            f"a run that was cut short had appended these files to {self.name!r} already, so "
            "nothing was added",
            stacklevel=1,
        )
        return max(starts)

    def _plan_append(
        self, stored: Dataset, old: Summary, files: list[Summary]
    ) -> tuple[Dataset, int | None]:
        """The arrays to stage. If they are to replace the stored ones, also where the files start.

        An array can only grow in place along its first axis, and in the coding that it has.
        """
        _planning.check([old, *files], self.dim, append=True, allow_repeats=self.allow_repeats)
        stored = replace(
            stored, variables=[v for v in stored.variables if v.path not in old.checksums]
        )
        whole = _planning.joined_layout(stored, [old, *files], self.dim, self.recode)
        if any(
            v.axis(self.dim) or Coding.of(v, whole) != old.codings[v.path] for v in whole.variables
        ):
            return whole, old.length
        return _planning.joined_layout(stored, files, self.dim, ()), None

    def _create(
        self, stage: Stage, layout: Dataset, files: Sequence[Summary], start: int
    ) -> list[Array]:
        """The staged arrays and their tasks: an earlier attempt's, if its inputs were the same."""
        specs = [
            (each.path, each.shape, str(each.dtype), each.dims, each.attrs, each.storage)
            for each in layout.variables
        ]
        inputs = {
            "arrays": specs,
            "groups": {path: group.texts() for path, group in layout.groups.items()},
            "sources": [each.fingerprint for each in files],
            "access": [_native.default_mode(), os.getegid()],
        }
        plan = hashlib.sha256(_encoding.encode_attrs(inputs).encode()).hexdigest()
        with contextlib.suppress(NotFound):
            if stage.open(f"{stage.home}/done").attrs["plan"] == plan:
                return [stage.open(f"{stage.root}/{each.path}") for each in layout.variables]
        stage.clear()
        arrays = stage.create(layout)
        constant = [n for n, each in enumerate(layout.variables) if each.axis(self.dim) is None]
        sources, targets = [layout.variables[n] for n in constant], [arrays[n] for n in constant]
        copy_variables(self.pool, sources, targets, self.jobs, False, is_to_pool=True)
        starts = np.cumsum([start, *(each.length for each in files)])
        joined_bytes = sum(v.nbytes for v in layout.variables if v.axis(self.dim) is not None)
        cuts = _cut(starts * (joined_bytes / max(starts[-1], 1)))
        tasks = np.array([(cut, starts[cut]) for cut in cuts])
        create = partial(self.pool.create, mode=0o600)
        create(f"{stage.home}/tasks", tasks.shape, tasks.dtype)[:] = tasks
        create(f"{stage.home}/done", len(cuts) - 1, "u1", attrs={"plan": plan})
        return arrays

    def _work(self, stage: Stage, timeout: float | None, mapper: MapFunction) -> Iterable[None]:
        """Do each task that is not done, and whose lock can be had. Yields after each."""
        cuts, done = (
            stage.open(f"{stage.home}/tasks")[:].tolist(),
            stage.open(f"{stage.home}/done"),
        )
        staged = stage.read()
        left = np.flatnonzero(done[:] == 0).tolist()
        parts = [replace(self, paths=self.paths[cuts[n][0] : cuts[n + 1][0]]) for n in left]
        flags = [done.update(n, timeout=timeout) for n in left]
        spans = [slice(cuts[n][1], cuts[n + 1][1]) for n in left]
        return mapper(partial(Join._do_task, staged=staged), parts, flags, spans)

    def _do_task(self, flag: Transaction[Any], span: slice, *, staged: Dataset) -> None:
        """Copy all of `paths`, which are one task's, and set its flag, in one transaction."""
        axes = [(v, axis) for v in staged.variables if (axis := v.axis(self.dim)) is not None]
        ranges = [each.data.write((*[slice(None)] * axis, span)) for each, axis in axes]
        with contextlib.ExitStack() as stack:
            try:
                transaction = stack.enter_context(self.pool.transaction(flag, *ranges).copying())
            except Unavailable:
                if flag._timeout is None:
                    raise
                return
            transaction.read_into(is_done := np.zeros(1, "u1"))
            if not is_done[0]:
                self._copy((transaction, staged), span.start)
                transaction.write_from([1])

    def _copy(self, into: tuple[Transaction[Any], Dataset], start: int) -> None:
        transaction, staged = into
        axes = [(v, axis) for v in staged.variables if (axis := v.axis(self.dim)) is not None]
        with contextlib.ExitStack() as stack:
            files = [stack.enter_context(self.reader.open(path)) for path in self.paths]
            sources, targets = [], []
            for number, (target, axis) in enumerate(axes, 1):
                data = _Concatenation(self, files, target.path, axis, Coding.of(target, staged))
                sources.append(replace(target.with_length(axis, data.length), data=data))
                targets.append(OpenRange(transaction, number))
                if sources[-1].shape != transaction.shapes[number]:
                    raise OSError(f"{self.paths[0]} or a later file has changed; import again")
            # Along the first axis, a tile that is one file's saves joining several.
            per_file = max(1 << 20, *(each.nbytes // len(files) for each in sources))
            most = (
                MOST_TILE_BYTES if any(axis for _, axis in axes) else min(per_file, MOST_TILE_BYTES)
            )
            copy_variables(
                self.pool, sources, targets, self.jobs, False, is_to_pool=True, most_tile_bytes=most
            )

    def _append_rows(
        self, stage: Stage, stored: Dataset, layout: Dataset, staged: Sequence[Array]
    ) -> None:
        """In one commit. That takes a second copy, since only one transaction's rows stay whole."""
        live = [_dataset.reopen(each.data) for each in layout.variables]
        ranges = [old.append(len(rows)) for old, rows in zip(live, staged, strict=True)]
        with stage.revision.carried_by(transaction := self.pool.transaction(*ranges)):
            for number, rows in enumerate(staged):
                _staging.append_rows(transaction, number, rows)
            with self._lengthening(stage, stored):
                stage.revision.commit()

    @contextlib.contextmanager
    def _lengthening(self, stage: Stage, stored: Dataset) -> Iterator[None]:
        """The block's commit holds only if the dimension is as the files were checked against."""
        with _locks.publish_lock(self.pool, self.name):
            sizes = {self.dim: None}
            _staging.expect_lengths(stage.revision, self.pool, self.name, stored.variables, sizes)
            yield

    def _replace(self, stage: Stage, stored: Dataset, layout: Dataset, longer: list[Array]) -> None:
        olds = {each.data.name: each for each in stored.variables}
        codings = {each.path: Coding.of(each, layout) for each in layout.variables}

        def convert(array: Array, raw: NDArray[Any]) -> NDArray[Any]:
            old = olds[array.name]
            pair = [Coding.of(old, stored), codings[old.path]]
            if "chunks" not in old.storage:  # No file gave it, so netCDF's defaults are numbers.
                pair = [replace(each, has_default_fill=False) for each in pair]
            new = self._convert(raw, repr(self.name), old.path, *pair)
            # A program may have stored it since the import, and xarray shows it as a number.
            if old.path not in self.lossy and (fill := pair[0].changed_default(raw, new)):
                raise SourceError(
                    f"{old.path!r} of {self.name!r}: {fill} may be a value, or netCDF's mark of an "
                    f"unwritten element; pass `--lossy {old.path}` to take it for that mark"
                )
            return new

        pairs = [(each.data, new) for each, new in zip(layout.variables, longer, strict=True)]
        with stage.copying_in(pairs, convert), self._lengthening(stage, stored):
            stage.revision.commit()

    def _convert(
        self, raw: NDArray[Any], source: object, path: str, ours: Coding, theirs: Coding
    ) -> NDArray[Any]:
        try:
            return ours.convert(raw, theirs, lossy=path in self.lossy)
        except InexactError as error:
            remedies = [f"`--recode {path}` to rewrite {self.name!r} in a type that holds both"]
            remedies *= self.append and path not in self.recode
            if path not in self.lossy and theirs.dtype.kind in "iuf":
                remedies.append(f"`--lossy {path}` to let such values be rounded or become missing")
            remedy = ", or ".join(remedies) or f"`--drop {path}`"
            raise SourceError(f"{path!r} of {source}: {error}; pass {remedy}") from None


class _Concatenation:
    """One variable of several open files, end to end, in one coding."""

    def __init__(
        self, join: Join, files: Sequence[Dataset], path: str, axis: int, coding: Coding
    ) -> None:
        own = [next(each for each in file.variables if each.path == path) for file in files]
        self._parts = list(zip(join.paths, own, map(Coding.of, own, files), strict=True))
        self._join, self._axis, self._coding = join, axis, coding
        self.length = sum(each.shape[axis] for each in own)

    def __getitem__(self, tile: Tile) -> Any:
        axis, pieces = self._axis, []
        start, stop = tile[axis].start, tile[axis].stop
        for file, variable, coding in self._parts:
            if (span := slice(max(start, 0), min(stop, variable.shape[axis]))).start < span.stop:
                raw = read_tile(variable, (*tile[:axis], span, *tile[axis + 1 :]), file)
                pieces.append(self._join._convert(raw, file, variable.path, coding, self._coding))
            start, stop = start - variable.shape[axis], stop - variable.shape[axis]
        return pieces[0] if len(pieces) == 1 else np.concatenate(pieces, axis)


def _record_stem(key: str) -> str:
    return f"{_staging.RESUMABLE_PREFIX}appended-{key}-"


def _cut(offsets_bytes: Sequence[float] | np.ndarray[Any, Any]) -> list[int]:
    """The first file of each task, and the number of files, from where each file's bytes start."""
    cuts, files = [0], len(offsets_bytes) - 1
    task_bytes = np.clip((offsets_bytes[-1] - offsets_bytes[0]) / _TASKS, *_TASK_BYTES)
    for file in range(1, files):
        is_full = offsets_bytes[file] - offsets_bytes[cuts[-1]] >= task_bytes
        if is_full or file - cuts[-1] == _TASK_FILES:
            cuts.append(file)
    return [*cuts, files]
