"""Importing many files as one dataset.

One process leads: it checks the files, makes the staged arrays, and publishes them. Any number may
help with the copying. The work is cut into tasks, each with one byte in a staged array. Its lock
says that a process is at it. Its value, which is committed with the task's data, says that the task
is done, so an import that was killed resumes.
"""

import contextlib
import hashlib
import os
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from saltpan import _dataset, _encoding, _locks, _native, _staging
from saltpan._advice import option
from saltpan._dataset import Dataset, Variable
from saltpan._s3 import Location, S3Path, in_parallel, located
from saltpan._staging import Stage
from saltpan.array import Array
from saltpan.errors import Error, NotFound, Unavailable
from saltpan.pool import Pool
from saltpan.transaction import Transaction
from saltpan.transfer import (
    _choosing,
    _decomposition,
    _inheriting,
    _planning,
    _room,
    _tasks,
    in_place,
)
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._coding import Coding, InexactError
from saltpan.transfer._copying import (
    MOST_TILE_BYTES,
    OpenRange,
    SourceError,
    copy_variables,
    tile_shape,
    tiles,
)
from saltpan.transfer._coverage import Box
from saltpan.transfer._formats import Reader
from saltpan.transfer._mosaic import Mosaic, OpenFiles, inside, shape_of, slices_of
from saltpan.transfer._overlaps import MapFunction
from saltpan.transfer._planning import Plan
from saltpan.transfer._receipts import Receipts
from saltpan.transfer._rules import Rules
from saltpan.transfer._survey import Interner, Summary
from saltpan.transfer._tasks import Task, Write

_CHECKED_FILES = 8, 64
"""How many a process is given at once. Within those bounds, a few processes share the work."""
_COMPARED_BYTES = 4 << 20
_LEADER_WAIT_S = 30
_Flag = tuple[Transaction[Any], Transaction[Any]]
"""A write and a read of a task's byte. As an update, Dask could not run the task again."""


@dataclass
class Join:
    """One import of many files."""

    pool: Pool
    paths: Sequence[Location]
    name: str
    reader: Reader
    rules: Rules
    jobs: int
    checks_room: bool = True
    is_in_place: bool = False

    def lead(self, executor: Executor | None, progress: bool) -> list[str]:
        """Do all that is left of it, and return the arrays' names."""
        mapper: MapFunction = map if executor is None else executor.map
        receipts = Receipts(self.pool, key := self._key(), self.rules)
        with contextlib.ExitStack() as stack:
            stage = stack.enter_context(_staging.stage(self.pool, self.name, key))
            files = self._summarize(mapper, progress)
            readers = in_place.Readers()
            if self.is_in_place:
                linking = next((it.source for it in files if it.reaches_other_files), None)
                readers = readers.of(self.paths, linking)
            stage.is_private = not readers.are_all
            if self.rules.append:
                stack.enter_context(_locks.append_lock(self.pool, self.name, stage.revision))
                paths = self._append(stage, files, (receipts, readers), mapper, progress)
            else:
                plan = self._plan(files, self.paths, mapper)
                arrays = self._fill(stage, plan, files, mapper, progress)
                stage.publish_new([*arrays.values()])
                paths = [*arrays]
                readers.warn_if_few(self.name)
        receipts.acknowledge()
        return [f"{self.name}/{path}" for path in paths]

    def help(self, executor: Executor | None) -> None:
        """Copy files for the leader, until none is left or it has ended."""
        mapper: MapFunction = map if executor is None else executor.map
        find = partial(_staging.resumable_home, self.pool, self._key())
        deadline, has_met = time.monotonic() + _LEADER_WAIT_S, False
        while f"{(home := find())}/done" not in self.pool or not has_met:
            if _staging.is_held(self.pool, home):
                deadline, has_met = time.monotonic() + 1, True
            elif time.monotonic() > deadline:
                if has_met or self._is_imported(mapper):
                    return
                raise RuntimeError(
                    "nothing was imported: this task only helps, and no other task has run the "
                    f"same command within {_LEADER_WAIT_S} s; with files of its own, pass "
                    "`--no-helper`"
                )
            time.sleep(0.2)
        try:
            for copied in self._work(Stage(self.pool, home, self.name), 0, mapper):
                in_place.warn_of_copies(copied)
        except Error:
            if f"{home}/done" in self.pool and self.pool.list(f"{home}/new"):
                raise  # Otherwise the leader has ended, and reports how.

    def _append(
        self,
        stage: Stage,
        files: list[Summary],
        known: tuple[Receipts, in_place.Readers],
        mapper: MapFunction,
        progress: bool,
    ) -> list[str]:
        receipts, readers = known
        snapshot, outer = _choosing.fix(self.pool, self.name)
        stored = _dataset.read(snapshot, self.name)
        if self.name not in snapshot:
            stored.variables += _inheriting.inherited(stored, [snapshot[at] for at in outer], files)
        old = Summary.of(repr(self.name), stored, self.rules, is_stored=True)
        if receipts.is_appended(old, files, partial(self._are_stored, stored)):
            return [path for path, form in old.forms.items() if old.sizes.keys() & form.dims]
        old.stale = in_place.stale_statics(stored, [old, *files], self.paths, self.rules)
        plan = self._plan([old, *files], [stored, *self.paths], mapper)
        assert plan.append
        if self.name in snapshot and any(it.path not in old.forms for it in plan.layout.variables):
            raise ValueError(
                f"{self.name!r} is an array, so it cannot hold the files' other variables; append "
                "to its group, or leave those out with `--drop`"
            )
        changed = {each.path for each in plan.layout.variables}
        readers.check(each.data for each in stored.variables if each.path in changed)
        receipts.leave(stage.revision, plan.append.start)
        arrays = self._fill(stage, plan, files, mapper, progress)
        plan.append.publish(stage, self.name, arrays, self._convert, partial(self._index, plan))
        return [*arrays]

    def _plan(
        self, sources: Sequence[Summary], inputs: Sequence[Location | Dataset], mapper: MapFunction
    ) -> Plan:
        arrangement = Arrangement(sources, self.rules)
        _planning.check(arrangement, inputs, self.reader, mapper)
        return _planning.plan(arrangement, inputs, self.reader, mapper, self.is_in_place)

    def _fill(
        self, stage: Stage, plan: Plan, files: list[Summary], mapper: MapFunction, progress: bool
    ) -> dict[str, Array]:
        """The staged arrays by path, once they have all the files' values."""
        arrays = self._create(stage, plan, files)
        done = stage.open(f"{stage.home}/done")
        notices: dict[str, str] = {}
        with tqdm(
            desc="indexing" if self.is_in_place else "copying",
            total=len(done),
            unit="task",
            disable=not progress,
        ) as bar:
            for timeout in (0, None):  # What no helper has taken, then what they have left.
                for copied in self._work(stage, timeout, mapper):
                    notices = copied | notices
                    if progress:
                        bar.update(int(done[:].sum()) - bar.n)
        in_place.warn_of_copies(notices)
        self._for_each_file(
            lambda n: self.reader.check_unchanged(self.paths[n], files[n].fingerprint)
        )
        return {each.path: array for each, array in zip(plan.layout.variables, arrays, strict=True)}

    def _is_imported(self, mapper: MapFunction) -> bool:
        """Whether the dataset ends with the files' values: the leader may have been quick."""
        with contextlib.suppress(NotFound), self.pool.snapshot(self.name) as snapshot:
            stored = _dataset.read(snapshot, self.name)
            return self._are_stored(stored, Arrangement(self._summarize(mapper, False), self.rules))
        return False

    def _are_stored(self, stored: Dataset, files: Arrangement, start: int | None = None) -> bool:
        """Whether a dataset has the files' values from a step on, or else at its end."""
        kept, given, shifts = {each.path: each for each in stored.variables}, [], {}
        for path, dims in files.dims.items():
            if files.lead not in dims and (files.lead or files.form(path).is_coordinate):
                continue
            if path not in kept or kept[path].dims != dims:
                return False
            given.append(replace(kept[path], shape=files.shape(path)))
            spare = np.subtract(kept[path].shape, given[-1].shape).tolist()
            shifts[path] = [
                (n if start is None else start) * (dim == files.lead)
                for dim, n in zip(dims, spare, strict=True)
            ]
            fits = zip(dims, shifts[path], spare, strict=True)
            if not all(0 <= at <= n if dim == files.lead else n == 0 for dim, at, n in fits):
                return False
        with contextlib.suppress(SourceError):
            for task in _tasks.cut(files, Dataset(given, {})):
                with self._reading(task, stored) as parts:
                    for write, part in zip(task.writes, parts, strict=True):
                        if not _is_stored(kept[write.path], part, write, shifts[write.path]):
                            return False
            return True
        return False

    def _key(self) -> str:
        """Equal for the same command. Every helper works it out, so it looks into no store."""
        files = self._for_each_file(lambda n: _identity(self.paths[n]))
        # A flag that only lets the files pass a check leaves it the same append.
        rules = replace(self.rules, start=None, allow_gaps=False)
        command = (self.name, rules, self.reader, os.getuid(), files) + (
            "in place",
        ) * self.is_in_place
        return hashlib.sha256(repr(command).encode()).hexdigest()[:32]

    def _for_each_file(self, ask: Callable[[int], object]) -> list[object]:
        """Asks by its number. S3 takes tens of milliseconds to answer."""
        numbers = range(len(self.paths))
        is_far = any(isinstance(path, S3Path) for path in self.paths)
        return in_parallel(ask, numbers) if is_far else [*map(ask, numbers)]

    def _summarize(self, mapper: MapFunction, progress: bool) -> list[Summary]:
        count = int(np.clip(len(self.paths) // 32, *_CHECKED_FILES))
        starts = range(0, len(self.paths), count)
        parts = [replace(self, paths=self.paths[at : at + count]) for at in starts]
        found = map(Interner(), chain.from_iterable(mapper(Join._summarize_all, parts)))
        files = list(tqdm(found, "checking", len(self.paths), unit="file", disable=not progress))
        places = _decomposition.settled([each.tile for each in files])
        for each, tile in zip(files, places, strict=True):
            each.tile = tile
        forms = {id(each.forms): each.forms for each in files}.values()
        self.reader.check_used({path: it.dims for each in forms for path, it in each.items()})
        return files

    def _summarize_all(self) -> list[Summary]:
        summaries, intern = [], Interner()
        for path in self.paths:
            before = self.reader.fingerprint(path)
            with self.reader.open(path) as dataset:
                summaries.append(intern(Summary.of(str(path), dataset, self.rules)))
            summaries[-1].fingerprint = before
        return summaries

    def _create(self, stage: Stage, plan: Plan, files: Sequence[Summary]) -> list[Array]:
        """The staged arrays and their tasks: an earlier attempt's, if its inputs were the same."""
        layout, tasks = plan.layout, [each.encode() for each in plan.tasks]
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
        digest = hashlib.sha256(text := b"".join(tasks))
        digest.update(_encoding.encode_attrs(inputs).encode())
        with contextlib.suppress(NotFound):
            if stage.open(f"{stage.home}/done").attrs["plan"] == digest.hexdigest():
                return [stage.open(f"{stage.root}/{each.path}") for each in layout.variables]
        stage.clear()
        if self.checks_room:
            self._check_room(plan)
        arrays = stage.create(layout)
        create = partial(self.pool.create, mode=0o600)
        ends = np.cumsum([0, *map(len, tasks)])
        create(f"{stage.home}/tasks", len(text), "u1")[:] = np.frombuffer(text, "u1")
        create(f"{stage.home}/ends", ends.shape, ends.dtype)[:] = ends
        create(f"{stage.home}/done", len(tasks), "u1", attrs={"plan": digest.hexdigest()})
        return arrays

    def _check_room(self, plan: Plan) -> None:
        variables = {each.path: each for each in plan.layout.variables}
        writes = [
            (task, write)
            for task in plan.tasks
            for write in task.writes
            if write.path not in task.in_place
        ]
        sizes = [_tasks.write_bytes(write, variables[write.path]) for _, write in writes]

        def samples() -> Iterator[NDArray[Any]]:
            for number, share in _room.sampled(sizes):
                task, write = writes[number]
                with self._reading(replace(task, writes=[write]), plan.layout) as (part,):
                    yield _room.sample(part, share)

        copied = plan.append.copied_bytes if plan.append else 0
        why = f", since {plan.append.why_copied}" if plan.append and copied else ""
        _room.check(self.pool, self.name, sum(sizes) + copied, why, samples)

    def _work(
        self, stage: Stage, timeout: float | None, mapper: MapFunction
    ) -> Iterable[dict[str, str]]:
        """Do each task that is not done, and whose lock can be had. Yields what each returns."""
        # Another attempt replaces them all at once. If it does so after the first is opened, no
        # task of this one can be committed.
        done, tasks, ends = (stage.open(f"{stage.home}/{it}") for it in ("done", "tasks", "ends"))
        staged, offsets = stage.read(), ends[:].tolist()
        left = np.flatnonzero(done[:] == 0).tolist()
        flags = [(done.write(n, timeout=timeout), done.read(n)) for n in left]
        text = tasks[:].tobytes()
        texts = [text[offsets[n] : offsets[n + 1]] for n in left]
        return mapper(partial(Join._do_task, replace(self, paths=()), staged), flags, texts)

    def _do_task(self, staged: Dataset, flag: _Flag, text: bytes) -> dict[str, str]:
        """Copy all that a task names, and set its flag, in one transaction. It may be run again.

        Returns the variables that could not stay in place, each with the reason.
        """
        task, arrays = Task.decode(text), {each.path: each.data for each in staged.variables}
        if not all(each.path in arrays for each in task.writes):
            raise NotFound("the import's hidden arrays have been published or deleted")
        ranges = [arrays[each.path].write(slices_of(each.box) or ...) for each in task.writes]
        setting, reading = flag
        with contextlib.ExitStack() as stack:
            try:
                declared = self.pool.transaction(setting, *ranges, reading)
                transaction = stack.enter_context(declared.copying())
            except Unavailable:
                if setting._timeout is None:
                    raise
                return {}
            transaction.read_into(is_done := np.zeros(1, "u1"), range=len(ranges) + 1)
            if not is_done[0]:
                self._copy((transaction, staged, task), task.first)
                transaction.write_from([1])
        return task.copied

    def _copy(self, claim: tuple[Transaction[Any], Dataset, Task], first: int) -> None:
        transaction, staged, task = claim
        with self._reading(task, staged) as parts:
            targets = [OpenRange(transaction, number) for number, _ in enumerate(parts, 1)]
            parts, targets = in_place.write_all(self.pool, task, parts, targets)
            # Along the first axis, a tile that is one file's saves joining several.
            most = MOST_TILE_BYTES
            if all([*it.data.joined] in ([], [*(it.dims or ())[:1]]) for it in parts):
                most = min(most, max([1 << 20, *(_bytes_from(it, first) for it in parts)]))
            copy_variables(
                self.pool, parts, targets, self.jobs, False, is_to_pool=True, most_tile_bytes=most
            )

    def _index(self, plan: Plan, target: OpenRange, variable: Variable, box: Box) -> None:
        """Point a range of an append's own transaction at the files that give a box."""
        if (task := _tasks.joined(plan.appended_in_place, variable.path, box)) is None:
            return
        with self._reading(task, plan.layout) as parts:
            parts, targets = in_place.write_all(self.pool, task, parts, [target])
            copy_variables(self.pool, parts, targets, self.jobs, False, is_to_pool=True)
        in_place.warn_of_copies(task.copied)

    @contextlib.contextmanager
    def _reading(self, task: Task, targets: Dataset) -> Iterator[list[Variable]]:
        """What each of a task's writes is to hold, in the coding that it has in `targets`."""
        variables = {each.path: each for each in targets.variables}
        sources = dict(enumerate((located(path) for path, _ in task.files), task.first))
        known = dict(enumerate((fingerprint for _, fingerprint in task.files), task.first))
        with OpenFiles(self.reader, sources, known) as files:
            parts = []
            for path, box, number in task.writes:
                target, (joined, pieces) = variables[path], task.mosaics[number]
                coding = Coding.of(target, targets)
                data = Mosaic(files, target, coding, joined, pieces, box, self._convert)
                chunks = files.chunks(path, target.dims or ("",) * len(box), pieces[0].source)
                storage = {"chunks": chunks}
                parts.append(replace(target, shape=shape_of(box), data=data, storage=storage))
            yield parts

    def _convert(
        self, raw: NDArray[Any], source: object, path: str, ours: Coding, theirs: Coding
    ) -> NDArray[Any]:
        rules = self.rules
        try:
            return ours.convert(raw, theirs, lossy=path in rules.lossy)
        except InexactError as error:
            remedies = [
                f"{option('--recode', path)} to rewrite {self.name!r} in a type that holds both"
            ]
            remedies *= rules.append and path not in rules.recode
            if error.attr:
                remedies = [
                    f"{option('--attr', f'{path}:{error.attr}=')} to leave that attribute out"
                ]
            if path not in rules.lossy and theirs.dtype.kind in "iuf":
                remedies.append(
                    f"{option('--lossy', path)} to let such values be rounded or become missing"
                )
            if not rules.append and ours.mark is None and ours.dtype == theirs.dtype:
                remedies.append(
                    f"{option('--attr', f'{path}:_FillValue=N')} with a number that it never has"
                )
            remedy = ", or ".join(remedies) or option("--drop", path)
            raise SourceError(f"{path!r} of {source}: {error}; pass {remedy}") from None


def _identity(path: Location) -> object:
    if isinstance(path, S3Path):
        return str(path), path.facts()
    return str(path.resolve()), path.stat().st_size, path.stat().st_mtime_ns


def _bytes_from(part: Variable, file: int) -> int:
    """How much one file gives of a box that is joined along its first axis, if along any."""
    steps = sum(n for it in part.data.pieces if it.source == file for n in shape_of(it.box))
    return part.nbytes * steps // part.shape[0] if part.data.joined else part.nbytes


def _is_stored(kept: Variable, part: Variable, write: Write, shifts: Sequence[int]) -> bool:
    box = tuple((a + shift, b + shift) for (a, b), shift in zip(write.box, shifts, strict=True))
    shape = tile_shape(part.shape, part.dtype.itemsize, None, _COMPARED_BYTES)
    has_nan = kept.dtype.kind in "fcmM"
    return all(
        np.array_equal(kept.read(slices_of(inside(box, tile))), part.read(tile), equal_nan=has_nan)
        for tile in tiles(part.shape, shape)
    )
