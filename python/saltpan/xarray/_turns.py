"""Keeping delayed appends in the order of their calls, though each finds its place as it runs."""

import os
import secrets
import threading
from collections.abc import Callable
from itertools import groupby, pairwise
from typing import Any

from dask.delayed import Delayed

from saltpan._dask import wait_for_submitted
from saltpan.errors import Error
from saltpan.pool import STAGING_PREFIX, Pool
from saltpan.xarray._receipt import Receipt

_KEY = "saltpan-append-"
_last_turns = threading.local()


class Turn:
    """The place of a delayed append among those that one thread has waiting for one dataset."""

    def __init__(self, pool: Pool, dataset: str) -> None:
        self._pool, self._key = pool, f"{os.getpid()} {pool.id} {dataset}"
        last: Any = vars(_last_turns).get(self._key)
        self.is_behind = bool(last) and not last.has_landed and last.receipt.name not in pool
        """Whether an earlier one has yet to land."""
        self.has_landed = False
        """Whether this process has seen it land. It then needs no receipt to know."""
        self._queue: str = last._queue if self.is_behind else secrets.token_hex(16)
        self._number: int = last._number + 1 if self.is_behind else 0
        self.receipt = self._receipt(self._number)

    def queue_up(self) -> None:
        """Have this thread's later appends count on from this one."""
        vars(_last_turns)[self._key] = self

    def wait(self) -> None:
        """For earlier ones that were given to the same cluster, but in other computations."""
        wait_for_submitted([self._task(number) for number in range(self._number)])

    def take(self) -> None:
        """Raise if a later append has gone first. The caller holds the dataset's append lock."""
        start = self.receipt.name.rpartition("-")[0]
        made = (name for name in self._pool.list(STAGING_PREFIX) if name.startswith(start))
        if any(name > self.receipt.name for name in made):
            raise Error(
                "the append of a later call has gone first, so this one has added nothing; "
                "compute them in one `dask.compute`, or in order"
            )

    def delay(self, append: Callable[..., None]) -> Delayed:
        """A task that waits for those earlier ones that are computed with it, and for no others."""
        self.queue_up()
        key = self._task(self._number)
        return _Append(key, {key: (append,)})  # type: ignore[no-untyped-call]

    def _task(self, number: int) -> str:
        return f"{_KEY}{self._queue}-{number:09}"

    def _receipt(self, number: int) -> Receipt:
        return Receipt(self._pool, f"{self._queue}-{number:09}")


def _chain(graph: Any, _keys: Any, **_options: Any) -> Any:
    tasks = dict(graph)
    keys = sorted(key for key in tasks if isinstance(key, str) and key.startswith(_KEY))
    for _, queue in groupby(keys, key=lambda key: key.rpartition("-")[0]):
        for earlier, key in pairwise(queue):
            tasks[key] = (getattr(tasks[key], "func", None) or tasks[key][0], earlier)
    return tasks


class _Append(Delayed):
    """Dask shows an optimizer all the tasks of one computation that have it."""

    __slots__ = ()
    __dask_optimize__ = staticmethod(_chain)
