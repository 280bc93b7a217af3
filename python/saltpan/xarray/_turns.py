"""Keeping delayed appends in the order of their calls, though each finds its place as it runs."""

import os
import secrets
import threading
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from itertools import groupby, pairwise
from typing import Any

from dask.callbacks import Callback
from dask.delayed import Delayed, optimize
from dask.task_spec import Task, TaskRef

from saltpan._dask import submitted, wait_for_submitted
from saltpan._revision import Gate
from saltpan.errors import Error, Unavailable
from saltpan.pool import STAGING_PREFIX, Pool
from saltpan.xarray import _computation
from saltpan.xarray._receipt import Receipt

_KEY = "saltpan-append-"
_last_turns = threading.local()


@dataclass
class _Place:
    """What a thread remembers of its last turn. It outlives the call, so it holds no connection."""

    queue: str
    number: int
    dims: frozenset[Hashable]
    """Along which this append and those before it in the queue add."""
    has_landed: bool = False
    """Whether this process has seen it land. It then needs no receipt to know."""


class _Job:
    """An append that knows its task's key, which Dask forgets when it fuses tasks."""

    def __init__(self, key: str, append: Callable[[Gate], None]) -> None:
        self.key, self._append = key, append

    def __call__(self, *_earlier: object) -> None:
        with _computation.task() as gate:
            self._append(gate)


class Turn:
    """The place of a delayed append among those that one thread has waiting for one dataset."""

    def __init__(self, pool: Pool, dataset: str, dim: Hashable) -> None:
        self._pool, self._key = pool, f"{os.getpid()} {pool.id} {dataset}"
        last: _Place | None = vars(_last_turns).get(self._key)
        if last and not last.has_landed and not self._receipt(last).exists():
            self.place = _Place(last.queue, last.number + 1, last.dims | {dim})
        else:
            self.place, last = _Place(secrets.token_hex(16), 0, frozenset([dim])), None
        self.is_behind = last is not None
        """Whether an earlier one has yet to land."""
        self.shares_a_dim = last is not None and dim in last.dims
        """Whether such a one may add along the same dimension."""
        self.receipt = self._receipt(self.place)

    def queue_up(self) -> None:
        """Have this thread's later appends count on from this one."""
        vars(_last_turns)[self._key] = self.place

    def wait(self) -> None:
        """For the earlier ones that its cluster has. Raises unless they land."""
        wait_for_submitted(earlier := self._submitted_earlier())
        self._check_landed(earlier)

    def check_is_next(self) -> None:
        """For the commit. Dask may have given this run to a new computation since it waited."""
        self._check_landed(self._submitted_earlier())

    def _submitted_earlier(self) -> list[str]:
        return submitted([self._task(number) for number in range(self.place.number)])

    def _check_landed(self, tasks: Sequence[str]) -> None:
        """The last of them has made this check of the others."""
        if tasks and not Receipt(self._pool, tasks[-1].removeprefix(_KEY)).exists():
            raise Unavailable(
                "the append of an earlier call has failed or was cancelled, so this one has added "
                "nothing; compute them again, or drop that one's future to go on without it"
            )

    def take(self) -> None:
        """Raise if a later append has gone first. The caller holds the dataset's append lock."""
        start = self.receipt.name.rpartition("-")[0]
        made = (name for name in self._pool.list(STAGING_PREFIX) if name.startswith(start))
        if any(name > self.receipt.name for name in made):
            raise Error(
                "the append of a later call has gone first, so this one has added nothing; "
                "compute them in one `dask.compute`, or in order"
            )

    def delay(self, append: Callable[[Gate], None]) -> Delayed:
        """A task that waits for those earlier ones that are computed with it, and for no others."""
        self.queue_up()
        Callback.active.add(_CHAIN_AT_START)
        _computation.watch()
        key = self._task(self.place.number)
        job = _Job(key, append)
        return _Append(key, {key: (job,)})  # type: ignore[no-untyped-call]

    def _task(self, number: int) -> str:
        return f"{_KEY}{self.place.queue}-{number:09}"

    def _receipt(self, place: _Place) -> Receipt:
        return Receipt(self._pool, f"{place.queue}-{place.number:09}")


class _Chain:
    """An optimizer that passes for that of any `dask.delayed`.

    `dask.compute` groups its arguments by their optimizers, and some versions return the results in
    the order of those groups. Behind another delayed call this one is not used, and `Turn.wait` or
    `_CHAIN_AT_START` keeps the order.
    """

    def __call__(self, graph: Any, _keys: Any, **_options: Any) -> Any:
        _chain_in_place(tasks := dict(graph))
        return tasks

    def __eq__(self, other: object) -> bool:
        return other is optimize or isinstance(other, _Chain)

    def __hash__(self) -> int:
        return hash(optimize)


def _chain_in_place(tasks: Any) -> None:
    """A persisted append keeps its key but is no task, and a fused one has another's key."""
    named = (key for key in tasks if isinstance(key, str) and _KEY in key)
    jobs = sorted((job.key, key) for key in named if (job := _job_of(key, tasks[key])))
    for _, queue in groupby(jobs, key=lambda each: each[0].rpartition("-")[0]):
        for (_, earlier), (_, key) in pairwise(queue):
            task = tasks[key]
            if isinstance(task, Task) and any(isinstance(each, Task) for each in task.args):
                tasks[key] = Task(key, _first, task, TaskRef(earlier))
            else:
                tasks[key] = Task(key, _job_of(key, task), TaskRef(earlier))


def _job_of(key: str, task: Any) -> Any:
    """None for a copy that waits for other tasks, since they might wait for it in turn."""

    def find(task: Any) -> _Job | None:
        if isinstance(task, tuple):
            return task[0] if len(task) == 1 and isinstance(task[0], _Job) else None
        if not isinstance(task, Task):
            return None
        return (
            task.func
            if isinstance(task.func, _Job)
            else next(filter(None, map(find, task.args)), None)
        )

    job = find(task)
    return job if job and (job.key == key or not getattr(task, "dependencies", ())) else None


def _first(result: Any, _earlier: object) -> Any:
    return result


_CHAIN_AT_START: Any = (_chain_in_place, None, None, None, None)
"""For Dask's local schedulers. An append that is another call's argument meets no optimizer."""


class _Append(Delayed):
    """Dask shows an optimizer all the tasks of one computation that have it."""

    __slots__ = ()
    __dask_optimize__ = staticmethod(_Chain())
