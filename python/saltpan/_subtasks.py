"""Telling a Dask task which runs of other tasks have submitted it.

Dask keeps no record of that. So each graph that a task sends is annotated with that task's run, and
with those above it. How the subtask comes by its pool then makes no difference.
"""

import contextlib
import functools
import sys
from typing import Any

from saltpan import _dask

_ANNOTATION = "saltpan-submitters"
_MOST_RUNS = 256
"""A task that submits its own successor would make the list grow without end."""


def submitters() -> list[tuple[Any, str]]:
    """The runs above this thread's task, nearest first, in the form of `running_tasks`."""
    noted = ((task.annotations or {}).get(_ANNOTATION, ()) for task in _dask.running_states())
    return [(key, run) for runs in noted for key, run in runs]


@functools.cache
def _annotate_graphs(client_type: Any) -> None:
    usual = client_type._graph_to_futures

    @functools.wraps(usual)
    def send(*arguments: object, **options: object) -> Any:
        if not (runs := _dask.running_tasks()):
            return usual(*arguments, **options)
        above = (*dict.fromkeys([*runs, *submitters()]),)[:_MOST_RUNS]
        with sys.modules["dask"].annotate(**{_ANNOTATION: above}):
            return usual(*arguments, **options)

    client_type._graph_to_futures = send


def _follow_clients() -> None:
    with contextlib.suppress(AttributeError, KeyError):  # It may be half imported, or not at all.
        _annotate_graphs(sys.modules["distributed.client"].Client)


class _ImportWatcher:
    """It finds nothing. Dask imports more of its modules once it has defined its client."""

    @staticmethod
    def find_spec(name: str, _path: object = None, _target: object = None) -> None:
        if name.startswith("distributed."):
            _follow_clients()


sys.meta_path.insert(0, _ImportWatcher())
_follow_clients()
