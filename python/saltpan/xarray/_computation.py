"""A delayed write commits only while its computation is under way.

Dask cannot stop a running task, so one may go on after `dask.compute` has raised for another. A
cluster's scheduler can be asked about that. The local schedulers tell a callback, which waits for a
commit that is being sent, so nothing lands once they have raised.
"""

import contextlib
import sys
import threading
from collections.abc import Hashable, Iterator
from typing import Any

from dask.callbacks import Callback
from dask.local import execute_task

from saltpan._dask import is_released
from saltpan._revision import Gate
from saltpan.errors import Unavailable

_IN_STATE = "saltpan-runs"


class _Run:
    """One run of one task."""

    def __init__(self) -> None:
        self._committing, self._is_wanted = threading.RLock(), True

    def give_up(self) -> None:
        self._is_wanted = False  # First, since a second Ctrl-C may cut the wait short.
        with self._committing:
            pass

    @contextlib.contextmanager
    def gate(self) -> Iterator[None]:
        with self._committing:
            if not self._is_wanted or is_released():
                raise Unavailable(
                    "the computation of this delayed write has failed or was cancelled, so nothing "
                    "was changed; compute it again"
                )
            yield


_RUNS: dict[Hashable, _Run] = {}
"""By the keys of the tasks that local schedulers have submitted, and that have not succeeded."""


def watch() -> None:
    """Have the local schedulers report their tasks from now on."""
    Callback.active.add(_CALLBACK)


@contextlib.contextmanager
def task() -> Iterator[Gate]:
    """Wraps a task, and gives the gate for its commit."""
    frame: Any = sys._getframe()
    while frame and frame.f_code is not execute_task.__code__:  # Dask tells no task its key.
        frame = frame.f_back
    try:
        yield _RUNS.pop(frame and frame.f_locals["key"], _Run()).gate
    finally:
        watch()  # A nested computation that outlasts the outer one leaves Dask with no callbacks.


def _submitted(key: Hashable, _graph: object, state: dict[str, Any]) -> None:
    _RUNS[key] = state.setdefault(_IN_STATE, {})[key] = _Run()


def _succeeded(key: Hashable, _result: object, _graph: object, state: Any, _id: object) -> None:
    _RUNS.pop(key, None)
    del state[_IN_STATE][key]


def _ended(_graph: object, state: dict[str, Any], _has_failed: bool) -> None:
    for run in state.pop(_IN_STATE, {}).values():
        run.give_up()


_CALLBACK: Any = (None, None, _submitted, _succeeded, _ended)
