"""A delayed write commits only while its computation is under way.

Dask cannot stop a running task, so one may go on after `dask.compute` has raised for another. A
cluster's scheduler can be asked about that. The local schedulers tell a callback, which waits for a
commit that is being sent. Dask hides its callbacks from a local computation that starts while
another runs. That one is looked for among the threads.

A commit that has passed this gate may land after `compute` has raised. It holds its locks by then,
so later writes come behind it, and a later append finds its labels or its key.
"""

import contextlib
import sys
import threading
import traceback
from collections.abc import Callable, Hashable, Iterable, Iterator
from functools import partial
from typing import Any

from dask.callbacks import Callback
from dask.local import execute_task, get_async

from saltpan._dask import is_in_a_task, is_released
from saltpan._revision import Gate
from saltpan._submitted import keep_while_submitted
from saltpan.errors import Unavailable

_IN_STATE = "saltpan-runs"


class _ReleasedError(Exception):
    """A cluster's scheduler no longer wants this task."""


class Inputs:
    """Dask arrays that one task computes inside itself, where its scheduler does not see them.

    The task carries this, so that the client keeps their persisted chunks until it has ended.
    """

    def __init__(self, arrays: Iterable[Any] = ()) -> None:
        self._arrays = [*arrays]

    def __reduce__(self) -> tuple[Any, ...]:
        if "distributed" in sys.modules:
            keep_while_submitted(sys.modules["distributed"].futures_of(self._arrays))
        return Inputs, ()


class _Run:
    """One run of one task."""

    def __init__(self, is_over: Callable[[], bool] = lambda: False) -> None:
        self._committing, self._is_wanted, self._is_over = threading.RLock(), True, is_over

    def give_up(self) -> None:
        self._is_wanted = False  # First, since a second Ctrl-C may cut the wait short.
        with self._committing:
            pass

    @contextlib.contextmanager
    def gate(self) -> Iterator[None]:
        with self._committing:
            if not self._is_wanted or self._is_over():
                raise Unavailable(
                    "the computation of this delayed write has failed or was cancelled, so nothing "
                    "was changed; compute it again"
                )
            if is_released():
                raise _ReleasedError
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
    key = frame and frame.f_locals["key"]
    # The scheduler of a task in a main thread, or in a cluster, may be in another process.
    is_local = frame and threading.current_thread() is not threading.main_thread()
    unreported = _Run(partial(_is_over, key)) if is_local and not is_in_a_task() else _Run()
    run = _RUNS.pop(key, unreported)
    try:
        yield run.gate
    except _ReleasedError:
        # Dask gives this run to a client that computes the write again at once, with its error.
        raise sys.modules["distributed"].Reschedule from None
    finally:
        watch()  # A nested computation that outlasts the outer one leaves Dask with no callbacks.


def _is_over(key: Hashable) -> bool:
    """Whether no thread is in a local computation that is running this task."""
    frames = (it for top in sys._current_frames().values() for it, _ in traceback.walk_stack(top))
    states = (it.f_locals.get("state", {}) for it in frames if it.f_code is get_async.__code__)
    return not any(key in state.get("running", ()) for state in states)


def _submitted(key: Hashable, _graph: object, state: dict[str, Any]) -> None:
    _RUNS[key] = state.setdefault(_IN_STATE, {})[key] = _Run()


def _succeeded(key: Hashable, _result: object, _graph: object, state: Any, _id: object) -> None:
    _RUNS.pop(key, None)
    del state[_IN_STATE][key]


def _ended(_graph: object, state: dict[str, Any], _has_failed: bool) -> None:
    for run in state.pop(_IN_STATE, {}).values():
        run.give_up()


_CALLBACK: Any = (None, None, _submitted, _succeeded, _ended)
