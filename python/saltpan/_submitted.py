"""What a Dask client does for a graph that it has sent to its scheduler.

Dask has no hook for that. But the client pickles the graph to send it, and its frame then has the
graph's futures. Only their states are kept, since dropping the futures must still cancel the tasks.
"""

import contextlib
import sys
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from saltpan._dask import UNFINISHED

Shared = TypeVar("Shared")

_POLL_S = 1


def keep_while_submitted(kept: object) -> None:
    """If a client is pickling this for its scheduler, keep it until that graph's tasks have ended.

    After `persist`, nothing else may refer to it.
    """
    _add(_keep, kept)


def call_on_failure(callback: Callable[[], None]) -> None:
    """If a client is pickling a graph, call this if a task fails, before `compute` raises."""
    _add(_watch, callback)


def one_for_graph(kind: type[Shared]) -> Shared | None:
    """If a client is pickling a graph, that graph's one object of this class."""
    if (frame := _sending_frame()) is None:
        return None
    if (key := f"saltpan{kind.__name__}") not in frame.f_locals:
        frame.f_locals[key] = kind()
    shared: Shared = frame.f_locals[key]
    return shared


def is_awaited() -> bool:
    """Whether that graph is for `compute`, which gives it all up at the first error."""
    frame = _frame_of("Client.get")
    return bool(frame and frame.f_locals.get("sync"))


def _sending_frame() -> Any:
    return _frame_of("Client._graph_to_futures")


def _frame_of(method: str) -> Any:
    frame: Any = sys._getframe() if "distributed" in sys.modules else None
    while frame and frame.f_code.co_qualname != method:
        frame = frame.f_back
    return frame


def _add(follow: Callable[..., Any], item: object) -> None:
    """One `follow(client, items, states)` serves all the items of a graph."""
    frame = _sending_frame()
    with contextlib.suppress(AttributeError, KeyError):
        names, key = frame.f_locals, f"saltpan{follow.__name__}"
        if key not in names:
            states = [future._state for future in names["futures"].values()]
            names[key] = []
            names["self"].loop.add_callback(follow, names["self"], names[key], states)
        names[key].append(item)


async def _keep(client: Any, kept: object, states: Sequence[Any]) -> None:
    import asyncio

    await _keep_until_done(kept, states)
    # A task whose future was dropped goes on if another needs it, or after `fire_and_forget`.
    keys = [state.key for state in states if state.status == "cancelled"]
    with contextlib.suppress(AttributeError, OSError, RuntimeError):  # The client has closed.
        while keys:
            await asyncio.sleep(_POLL_S)
            found = await client.scheduler.get_task_status(keys=keys)
            keys = [key for key, state in found.items() if state in UNFINISHED]


async def _keep_until_done(_kept: object, states: Sequence[Any]) -> None:
    while pending := [state for state in states if not state.done()]:
        for state in pending:
            await state.wait()


async def _watch(_client: Any, callbacks: list[Callable[[], None]], states: Sequence[Any]) -> None:
    import asyncio

    async def watch(state: Any) -> None:
        await _keep_until_done(None, [state])
        while state.status == "error" and callbacks:
            callbacks.pop()()

    await asyncio.gather(*map(watch, states))
