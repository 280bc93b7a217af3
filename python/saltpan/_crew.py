"""Tasks that write files, shared among threads and with helpers on other machines.

Helpers meet the leader in its unfinished folder, which they must be able to write anyway. A task
may be done twice, so the leader depends on no helper: what one is slow with, it does itself.
See journal/parallel-export.md.

| In the folder `.crew` | |
|---|---|
| `beat` | The leader rewrites it while it lives, with a digest of its command. |
| `offer` | A helper has come. Until then the leader writes none of the following. |
| `ROUND.plan` | The pickled work, and which of its tasks are open to helpers. |
| `ROUND.TASK.taken`, `ROUND.TASK.done` | A claim; and the result, once the bytes are synced. |
"""

import contextlib
import hashlib
import itertools
import json
import os
import pickle
import secrets
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Generic, TypeVar

from saltpan.pool import Pool

_T = TypeVar("_T")

_NAME = ".crew"
_MARK = "user.saltpan.crew"
_BEAT_S = 0.1
_POLL_S = 0.02
_LEADER_WAIT_S = 30
_THREAD_BYTES = 128 << 20
"""By default there is one thread for so much of the node's memory."""


@dataclass(frozen=True)
class Work(Generic[_T]):
    """Numbered tasks. `do` can be pickled, and returns once what it wrote is synced."""

    do: Callable[[int], _T]
    tasks: range
    most_threads: int


def checked_jobs(pool: Pool, jobs: int | None) -> int:
    """How many threads to use: by default one for each core, as far as the node has memory."""
    if jobs is None:
        fitting = pool._connection().memory_bytes // _THREAD_BYTES
        return max(4, min(len(os.sched_getaffinity(0)), fitting))
    if jobs < 1:
        raise ValueError(f"jobs must be 1 or more, not {jobs}")
    return jobs


def write_span(file: Path, start: int, data: bytes | memoryview) -> None:
    """Write and sync a part of a file. Its pages, which count against a node's cap, are dropped."""
    with open(os.open(file, os.O_WRONLY | os.O_DSYNC), "wb") as opened:
        opened.seek(start)
        opened.write(data)
        opened.flush()
        os.posix_fadvise(opened.fileno(), start, len(data), os.POSIX_FADV_DONTNEED)


class Crew:
    """The threads of one process.

    Attributes:
        jobs: How many there are.
    """

    def __init__(self, jobs: int) -> None:
        self.jobs = jobs

    def run(self, work: Work[_T], report: Callable[[_T], object] = id) -> list[_T]:
        """The result of each task, in order. `report` gets each as it comes."""
        results: dict[int, _T] = {}

        def do(task: int) -> None:
            report(results.setdefault(task, work.do(task)))

        self._each(work, iter(work.tasks), do)
        return [results[task] for task in work.tasks]

    def _each(self, work: Work[Any], tasks: Iterator[int], do: Callable[[int], None]) -> None:
        """After an error, or Ctrl-C, no further task begins."""
        turn, is_over = threading.Lock(), threading.Event()

        def serve() -> None:
            try:
                while not is_over.is_set():
                    with turn:
                        task = next(tasks, None)
                    if task is None:
                        return
                    do(task)
            finally:
                is_over.set()

        count = max(1, min(self.jobs, work.most_threads, len(work.tasks)))
        with ThreadPoolExecutor(count) as threads:
            try:
                for future in [threads.submit(serve) for _ in range(count)]:
                    future.result()
            finally:
                is_over.set()


class Leader(Crew):
    """A crew that helpers can join.

    Attributes:
        folder: Where tasks may build files. It is removed before the result is published.
    """

    def __init__(self, jobs: int, folder: Path) -> None:
        super().__init__(jobs)
        self.folder, self._rounds, self.has_helpers = folder, itertools.count(), False

    def run(self, work: Work[_T], report: Callable[[_T], object] = id) -> list[_T]:
        """The result of each task, in order. `report` gets each as it comes."""
        board = _Board(self.folder, next(self._rounds))
        results: dict[int, _T] = {}
        lent: list[int] = []
        patience_s = 1.0

        def do(task: int) -> None:
            nonlocal patience_s
            started = time.monotonic()
            report(results.setdefault(task, work.do(task)))
            patience_s = max(patience_s, 2 * (time.monotonic() - started))

        def collect() -> None:
            while lent and (found := board.result(lent[-1])):
                report(results.setdefault(lent.pop(), *found))

        def own_tasks() -> Iterator[int]:
            is_posted = False
            for task in work.tasks:
                if self.has_helpers and not is_posted and len(work.tasks) > 1:
                    board.post(Work(work.do, range(task, work.tasks.stop), work.most_threads))
                    is_posted = True
                if not is_posted or board.claim(task):
                    yield task
                else:
                    lent.insert(0, task)
                collect()
            idle_from = time.monotonic()
            while lent:
                if time.monotonic() < idle_from + patience_s:
                    time.sleep(_POLL_S)
                else:
                    yield lent.pop()
                collect()

        try:
            self._each(work, own_tasks(), do)
        finally:
            board.close()
        return [results[task] for task in work.tasks]


@contextlib.contextmanager
def leading(unfinished: Path, command: object, jobs: int) -> Iterator[Leader]:
    """A crew for the folder `.TARGET.*.partial`.

    `command` is what its helpers must have too. It must name the target, which the folder does
    not do exactly: `.a.b.1.partial` may be for `a` or for `a.b`.
    """
    leader, is_over = Leader(jobs, unfinished.absolute() / _NAME), threading.Event()

    def beat() -> None:
        while not is_over.wait(_BEAT_S):
            with contextlib.suppress(OSError):  # On a full disk, a task will say so.
                _put(leader.folder / "beat", f"{_digest(command)} {time.monotonic()}".encode())
                leader.has_helpers = (leader.folder / "offer").exists()

    leader.folder.mkdir(0o700)
    (beating := threading.Thread(target=beat, daemon=True)).start()
    try:
        yield leader
    finally:
        is_over.set()
        beating.join()
        # Under another name, no helper adds to it.
        shutil.rmtree(leader.folder.rename(unfinished / f"{_NAME}-ended"))


@dataclass(frozen=True)
class Mark:
    """What a leader leaves on its result, for helpers that come too late."""

    by_first_task: bool
    """Any other task of `srun` has worked for itself, and so has led nobody."""
    version: int
    """That of the pool, which the result shows."""
    contents: str
    """A digest of all that the result has but its values."""

    def describes(self, contents: object) -> bool:
        """Whether it was left with these `contents`."""
        return self.contents == _digest(contents)


def mark(result: Path, command: object, version: int, contents: object = None) -> None:
    """Tell helpers that come too late that all is done, if the file system can keep that."""
    fields = [_digest((command, _slurm_step())), is_first_task(), version, _digest(contents)]
    with contextlib.suppress(OSError):
        os.setxattr(result, _MARK, json.dumps(fields).encode())


def mark_of(result: Path, command: object) -> Mark | None:
    """None unless this command made it, and under Slurm in this very step."""
    with contextlib.suppress(OSError, TypeError, ValueError):
        made_by, *fields = json.loads(os.getxattr(result, _MARK))
        return Mark(*fields) if made_by == _digest((command, _slurm_step())) else None
    return None


def was_led(result: Path, command: object) -> bool:
    """Whether the task that others help has made it, by this command."""
    return (found := mark_of(result, command)) is not None and found.by_first_task


def is_first_task() -> bool:
    """False in the tasks of `srun` that help by default."""
    return os.environ.get("SLURM_PROCID", "0") == "0"


def help_leader(target: Path, command: object, jobs: int, is_done: Callable[[], bool]) -> bool:
    """Do tasks for a leader that runs this command, until it ends. False if none comes."""
    seen: dict[Path, str] = {}
    deadline = time.monotonic() + _LEADER_WAIT_S
    while not is_done():
        names = (it for it in os.listdir(target.parent) if it.startswith(f".{target.name}."))
        for folder in (target.parent / name / _NAME for name in names):
            beat = _beat(folder)
            if beat.startswith(_digest(command)) and seen.setdefault(folder, beat) != beat:
                _serve(folder, Crew(jobs))
                return True
        if time.monotonic() > deadline:
            return False
        time.sleep(_POLL_S)
    return True


def _serve(folder: Path, crew: Crew) -> None:
    beat, heard, served = "", time.monotonic(), -1
    try:
        (folder / "offer").touch()
        while (now := _beat(folder)) and (now != beat or time.monotonic() < heard + _LEADER_WAIT_S):
            beat, heard = now, heard if now == beat else time.monotonic()
            if (posted := _Board.posted(folder, after=served)) is None:
                time.sleep(_POLL_S)
            else:
                served = posted[0].number
                posted[0].serve(posted[1], crew)
    except Exception:
        if _beat(folder):  # Otherwise the leader has ended, and reports how.
            raise


@dataclass(frozen=True)
class _Board:
    """The files of one round."""

    folder: Path
    number: int

    @classmethod
    def posted(cls, folder: Path, after: int) -> "tuple[_Board, Work[Any]] | None":
        with contextlib.suppress(FileNotFoundError):
            if (number := int(_get(folder / "round"))) > after:
                return cls(folder, number), pickle.loads(_get(folder / f"{number}.plan"))
        return None

    def post(self, work: Work[Any]) -> None:
        _put(self._file("plan"), pickle.dumps(work))
        _put(self.folder / "round", str(self.number).encode())

    def close(self) -> None:
        self._file("plan").unlink(missing_ok=True)

    def claim(self, task: int) -> bool:
        try:
            self._file(f"{task}.taken").touch(exist_ok=False)
        except FileExistsError:
            return False
        return True

    def serve(self, work: Work[Any], crew: Crew) -> None:
        def do(task: int) -> None:
            _put(self._file(f"{task}.done"), pickle.dumps(work.do(task)))

        tasks = itertools.takewhile(lambda _: self._file("plan").exists(), work.tasks)
        crew._each(work, filter(self.claim, tasks), do)

    def result(self, task: int) -> tuple[Any] | None:
        with contextlib.suppress(FileNotFoundError):
            return (pickle.loads(_get(self._file(f"{task}.done"))),)
        return None

    def _file(self, name: str) -> Path:
        return self.folder / f"{self.number}.{name}"


def _put(file: Path, data: bytes) -> None:
    with open(new := file.with_name(secrets.token_hex(8)), "xb", opener=_private) as opened:
        opened.write(data)
    new.replace(file)


def _get(file: Path) -> bytes:
    """Only from the user's own folder, since a pickle can run any code."""
    folder = os.open(file.parent, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        if (found := os.fstat(folder)).st_uid != os.geteuid() or found.st_mode & 0o022:
            raise PermissionError(f"{str(file.parent)!r} is not your own")
        with open(os.open(file.name, os.O_RDONLY, dir_fd=folder), "rb") as opened:
            return opened.read()
    finally:
        os.close(folder)


def _private(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)


def _beat(folder: Path) -> str:
    with contextlib.suppress(OSError, ValueError):
        return _get(folder / "beat").decode()
    return ""


def _digest(command: object) -> str:
    return hashlib.sha256(repr(command).encode()).hexdigest()


def _slurm_step() -> list[str | None]:
    return [os.environ.get(f"SLURM_{name}") for name in ("JOB_ID", "STEP_ID", "RESTART_COUNT")]


class NoLeader(RuntimeError):
    """A helper has met no process to help."""

    def __init__(self, *, is_on_s3: bool = False) -> None:
        why = f"no other has run the same command, for the same folder, within {_LEADER_WAIT_S} s"
        why = "tasks cannot share a target on S3" if is_on_s3 else why
        super().__init__(
            f"nothing was written: this task only helps, and {why}; pass `--no-helper` to work "
            "alone"
        )
