"""Importing many files as one dataset, joined along a dimension.

One process leads: it checks the files, makes the staged arrays, and publishes them. Any number may
help with the copying. The files are cut into tasks, each with one byte in a staged array. Its lock
says that a process is at it, and its value that it is done, so an import that was killed resumes.
"""

import contextlib
import hashlib
import os
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
from tqdm import tqdm

from saltpan import _dataset, _encoding, _staging
from saltpan._dataset import CODING_ATTRS, Dataset, Variable
from saltpan._indexing import slabs
from saltpan.array import Array
from saltpan.errors import Error, NotFound, Refused, Unavailable
from saltpan.pool import STAGING_PREFIX, Pool
from saltpan.transfer import _formats
from saltpan.transfer._copying import Shifted, SourceError, Tile, copy_variables
from saltpan.transfer._fitting import Coding, Summary, check_no_repeats, common_coding

_TASK_BYTES = 128 << 20
_TASK_FILES = 32
"""All the files of a task are open at once."""
_CHECKED_FILES = 8
_LEADER_WAIT_S = 30
_APPENDED_BYTES = 4 << 20
_VALID = ("valid_range", "valid_min", "valid_max")
"""Attributes that speak of raw values, and so are dropped if those are recoded."""

Spread = Callable[..., Iterable[Any]]
"""`map`, or an executor's."""


@dataclass
class Join:
    """One import of many files."""

    pool: Pool
    paths: Sequence[Path]
    name: str
    dim: str
    append: bool
    drop: Collection[str]
    jobs: int

    def lead(self, executor: Executor | None, progress: bool) -> list[str]:
        """Do all that is left of it, and return the arrays' names."""
        spread: Spread = map if executor is None else executor.map
        with contextlib.ExitStack() as stack:
            if not self.append:
                _staging.check_free(self.pool, self.name)
            claim = stack.enter_context(_staging.resumable(self.pool, self._key()))
            turn = stack.enter_context(contextlib.ExitStack())
            stored = self._lock_stored(turn) if self.append else None
            summaries = self._summarise(spread, progress)
            with self._reading(self.paths[0]) as first:
                layout = self._layout(first, summaries, stored)
                arrays = self._stage(claim, layout, summaries)
            done = _staging.open_own(self.pool, f"{claim}/done")
            with tqdm(desc="copying", total=len(done), unit="task", disable=not progress) as bar:
                for timeout in (0, None):  # What no helper has taken, then what they have left.
                    for _ in self._work(claim, timeout, spread):
                        bar.update(int(done[:].sum()) - bar.n)
            names = [f"{self.name}/{each.path}" for each in layout.variables]
            if stored is None:
                _staging.publish(self.pool, claim, arrays, names)
            else:
                self._append(arrays, stored, turn)
        return names

    def help(self) -> None:
        """Copy files for the leader, until none is left or it has ended."""
        claim, deadline = f"{STAGING_PREFIX}/{self._key()}", time.monotonic() + _LEADER_WAIT_S
        while f"{claim}/done" not in self.pool:
            if claim in self.pool and _staging.is_held(self.pool, claim):
                deadline = time.monotonic() + 1
            elif time.monotonic() > deadline:
                return
            time.sleep(0.2)
        try:
            for _ in self._work(claim, 0, map):
                pass
        except Error:
            if f"{claim}/done" in self.pool and self.pool.list(f"{claim}/new"):
                raise  # Otherwise the leader has ended, and reports how.

    def _key(self) -> str:
        """Equal for the same command on files that have not changed."""
        files = [(str(p.resolve()), p.stat().st_size, p.stat().st_mtime_ns) for p in self.paths]
        command = (self.name, self.dim, self.append, sorted(self.drop), os.getuid(), files)
        return hashlib.sha256(repr(command).encode()).hexdigest()[:32]

    @contextlib.contextmanager
    def _reading(self, path: Path) -> Iterator[Dataset]:
        with _formats.reading(path) as dataset:
            kept = [each for each in dataset.variables if each.path not in self.drop]
            yield replace(dataset, variables=kept)

    def _summarise(self, spread: Spread, progress: bool) -> list[Summary]:
        starts = range(0, len(self.paths), _CHECKED_FILES)
        parts = [replace(self, paths=self.paths[at : at + _CHECKED_FILES]) for at in starts]
        summaries = chain.from_iterable(spread(Join._summarise_all, parts))
        return list(tqdm(summaries, "checking", len(self.paths), unit="file", disable=not progress))

    def _summarise_all(self) -> list[Summary]:
        summaries = []
        for path in self.paths:
            with self._reading(path) as dataset:
                try:
                    summaries.append(Summary.of(str(path), dataset, self.dim))
                except (OSError, RuntimeError) as error:
                    raise OSError(f"cannot read {path}, so it is damaged: {error}") from error
        return summaries

    def _axis(self, variable: Variable | Array) -> int | None:
        dims = variable.dims or ()
        return dims.index(self.dim) if self.dim in dims else None

    def _lock_stored(self, stack: contextlib.ExitStack) -> Dataset:
        """Appending imports take turns, so that each sees the times that the last one added."""
        if (labels := f"{self.name}/{self.dim}") in self.pool:
            stack.enter_context(_staging.locked(self.pool.open(labels).update(np.s_[:1])))
        return _dataset.from_arrays(self.name, self.pool.snapshot(self.name).under(self.name))

    def _layout(self, first: Dataset, files: list[Summary], stored: Dataset | None) -> Dataset:
        """The arrays to stage, once the files have been checked."""
        old = [] if stored is None else [Summary.of(repr(self.name), stored, self.dim)]
        if old:  # Variables without the dimension may have been added since, and do no harm.
            for path in old[0].checksums.keys() - files[0].forms.keys():
                del old[0].forms[path]
        for each in files:
            each.check_fits((old + files)[0])
        codings = {
            path: old[0].codings[path]
            if old
            else common_coding([f.codings[path] for f in files], path)
            for path in files[0].forms
        }
        check_no_repeats(old + files, self.dim, codings.get(self.dim))
        length, variables = sum(each.length for each in files), []
        for variable in first.variables:
            if (axis := self._axis(variable)) is not None:
                coding, attrs = codings[variable.path], variable.attrs
                if old or coding != files[0].codings[variable.path]:
                    attrs = {k: v for k, v in attrs.items() if k not in CODING_ATTRS + _VALID}
                    attrs |= {"_FillValue": np.nan} if coding.dtype.kind == "f" else {}
                    attrs |= coding.attrs
                shape = (*variable.shape[:axis], length, *variable.shape[axis + 1 :])
                variables.append(replace(variable, shape=shape, dtype=coding.dtype, attrs=attrs))
            elif not old:
                variables.append(variable)
        for group in first.groups.values():
            group.dims |= {self.dim: length} if self.dim in group.dims else {}
        return Dataset(variables, first.groups)

    def _stage(self, claim: str, layout: Dataset, files: Sequence[Summary]) -> list[Array]:
        """The staged arrays, which may be those of an earlier attempt."""
        specs = [
            (each.path, each.shape, str(each.dtype), layout.stored_attrs(position))
            for position, each in enumerate(layout.variables)
        ]
        plan = hashlib.sha256(_encoding.encode_attrs({"arrays": specs}).encode()).hexdigest()
        with contextlib.suppress(NotFound):
            if _staging.open_own(self.pool, f"{claim}/done").attrs["plan"] == plan:
                return [
                    _staging.open_own(self.pool, f"{claim}/new/{each.path}")
                    for each in layout.variables
                ]
        _staging.clear(self.pool, claim)
        arrays = _staging.create(self.pool, claim, layout)
        constant = [n for n, each in enumerate(layout.variables) if self._axis(each) is None]
        sources = [layout.variables[n] for n in constant]
        copy_variables(
            self.pool, sources, [arrays[n] for n in constant], self.jobs, False, is_to_pool=True
        )
        starts = np.cumsum([0, *(each.length for each in files)])
        step_bytes = sum(v.nbytes for v in layout.variables if self._axis(v) is not None)
        cuts = _cut(starts * (step_bytes / max(starts[-1], 1)))
        tasks = np.array([(cut, starts[cut]) for cut in cuts])
        self.pool.create(f"{claim}/tasks", tasks.shape, tasks.dtype, mode=0o600)[:] = tasks
        self.pool.create(f"{claim}/done", len(cuts) - 1, "u1", attrs={"plan": plan}, mode=0o600)
        return arrays

    def _work(self, claim: str, timeout: float | None, spread: Spread) -> Iterable[None]:
        """Do each task that is not done, and whose lock can be had. Yields after each."""
        cuts = _staging.open_own(self.pool, f"{claim}/tasks")[:].tolist()
        left = np.flatnonzero(_staging.open_own(self.pool, f"{claim}/done")[:] == 0).tolist()
        parts = [replace(self, paths=self.paths[cuts[n][0] : cuts[n + 1][0]]) for n in left]
        do = partial(Join._do_task, claim=claim, timeout=timeout)
        return spread(do, parts, left, [cuts[task][1] for task in left])

    def _do_task(self, task: int, start: int, *, claim: str, timeout: float | None) -> None:
        """Copies all of `paths`, which are that task's."""
        lock = _staging.open_own(self.pool, f"{claim}/done").update(task, timeout=timeout)
        with contextlib.ExitStack() as stack:
            try:
                turn = stack.enter_context(lock.copying())
            except Unavailable:
                if timeout is None:
                    raise
                return
            turn.read_into(flag := np.zeros(1, "u1"))
            if not flag[0]:
                self._copy(claim, start)
                turn.write_from([1])

    def _copy(self, claim: str, start: int) -> None:
        arrays = [_staging.open_own(self.pool, name) for name in self.pool.list(f"{claim}/new")]
        staged, paths = _dataset.from_arrays(f"{claim}/new", arrays), self.paths
        with contextlib.ExitStack() as stack:
            files = [stack.enter_context(self._reading(path)) for path in paths]
            sources, targets = [], []
            for target in staged.variables:
                if (axis := self._axis(target)) is not None:
                    joined = _Joined(paths, files, target.path, axis, Coding.of(target, staged))
                    storage = joined.parts[0][1].storage
                    sources.append(
                        replace(target, shape=joined.shape, data=joined, storage=storage)
                    )
                    targets.append(Shifted(target.data, axis, start))
            copy_variables(self.pool, sources, targets, self.jobs, False, is_to_pool=True)

    def _append(self, staged: Sequence[Array], to: Dataset, turn: contextlib.ExitStack) -> None:
        """In one commit. That takes a second copy, since only one transaction's rows stay whole."""
        by_path = {each.path: each for each in to.variables}
        olds = [by_path[each.name.partition("/new/")[2]] for each in staged]
        stored = [self.pool.open(each.data.name) for each in olds]
        axes = [self._axis(each) or 0 for each in staged]
        if any(axes):
            turn.close()  # Rewriting takes that lock itself, so look again once it has.
            growth = [
                (old, axis, new.shape[axis])
                for old, new, axis in zip(stored, staged, axes, strict=True)
            ]
            with _staging.lengthened(self.pool, growth) as longer:
                if [each.shape for each in stored] != [each.shape for each in olds]:
                    raise Refused(f"{self.name!r} was appended to meanwhile; import again")
                sources = [
                    replace(old, shape=new.shape, data=new)
                    for old, new in zip(olds, staged, strict=True)
                ]
                targets = [
                    Shifted(new, axis, old.shape[axis])
                    for new, old, axis in zip(longer, olds, axes, strict=True)
                ]
                copy_variables(self.pool, sources, targets, self.jobs, False, is_to_pool=True)
            return
        ranges = [old.append(len(new)) for old, new in zip(stored, staged, strict=True)]
        with self.pool.transaction(*ranges).copying() as transaction:
            for number, array in enumerate(staged):
                start = 0
                for slab in slabs(array.shape, array.dtype.itemsize, _APPENDED_BYTES):
                    transaction.write_from(values := array[slab], start=start, range=number)
                    start += values.size


class _Joined:
    """One variable of several open files, end to end, in one coding."""

    def __init__(
        self, paths: Sequence[Path], files: Sequence[Dataset], path: str, axis: int, coding: Coding
    ) -> None:
        own = [next(each for each in file.variables if each.path == path) for file in files]
        codings = map(Coding.of, own, files)
        self.parts = list(zip(paths, own, codings, strict=True))
        length = sum(each.shape[axis] for each in own)
        self.shape = (*own[0].shape[:axis], length, *own[0].shape[axis + 1 :])
        self._axis, self._coding = axis, coding

    def __getitem__(self, tile: Tile) -> Any:
        axis, pieces = self._axis, []
        start, stop = tile[axis].start, tile[axis].stop
        for file, variable, coding in self.parts:
            if (span := slice(max(start, 0), min(stop, variable.shape[axis]))).start < span.stop:
                try:
                    raw = np.asarray(variable.data[(*tile[:axis], span, *tile[axis + 1 :])])
                    raw = raw.astype(variable.dtype, copy=False)
                    pieces.append(coding.convert(raw, self._coding, variable.path))
                except MemoryError:
                    raise
                except Exception as error:  # Every codec has exceptions of its own.
                    raise SourceError(
                        f"cannot load {variable.path!r} of {file}: {error}"
                    ) from error
            start, stop = start - variable.shape[axis], stop - variable.shape[axis]
        return pieces[0] if len(pieces) == 1 else np.concatenate(pieces, axis)


def _cut(offsets_bytes: Sequence[float] | np.ndarray[Any, Any]) -> list[int]:
    """The first file of each task, and the number of files, from where each file's bytes start."""
    cuts, files = [0], len(offsets_bytes) - 1
    for file in range(1, files):
        is_full = offsets_bytes[file] - offsets_bytes[cuts[-1]] >= _TASK_BYTES
        if is_full or file - cuts[-1] == _TASK_FILES:
            cuts.append(file)
    return [*cuts, files]
