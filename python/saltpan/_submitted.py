"""Keeping what a graph needs, in the Dask client that has sent it to its scheduler.

Dask has no hook for that. But the client pickles the graph to send it, and its frame then has the
graph's futures. Only their states are kept, since dropping the futures must still cancel the tasks.
"""

import contextlib
import sys
from collections.abc import Sequence
from typing import Any

from saltpan._dask import UNFINISHED

_POLL_S = 1
_KEPT = "saltpan_kept"
"""In the sending frame, the one list that serves a whole graph."""


def keep_while_submitted(kept: object) -> None:
    """If a client is pickling this for its scheduler, keep it until that graph's tasks have ended.

    After `persist`, nothing else may refer to it.
    """
    frame: Any = sys._getframe() if "distributed" in sys.modules else None
    while frame and frame.f_code.co_qualname != "Client._graph_to_futures":
        frame = frame.f_back
    with contextlib.suppress(AttributeError, KeyError):
        names = frame.f_locals
        if _KEPT not in names:
            states = [future._state for future in names["futures"].values()]
            names[_KEPT] = []
            names["self"].loop.add_callback(_keep, names["self"], names[_KEPT], states)
        names[_KEPT].append(kept)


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
