"""What libraries' connections, locks and displays hold, for the check of a job's variables.

Only the types that are named here are known to hold less than their pickles show, or than a
failure to pickle suggests. Any other object is looked into, or else counts as changed.
"""

import functools
import gc
from collections.abc import Callable
from typing import Any

import numpy as np

Contents = Callable[[Any], Any]
"""Gives the part of an object that may hold a result, or raises `UnseenError`."""


_DRAWN = (
    *("matplotlib.artist.Artist", "matplotlib.path.Path", "matplotlib.spines.Spines"),
    *("matplotlib.colorizer.Colorizer", "matplotlib.colors.Normalize"),
)
_OF_LAST_BAR = ("colorbar", "colorbar_cid")
"""A mappable remembers the last figure that has used it for a colour bar."""


class UnseenError(Exception):
    """An object may hold what cannot be seen."""


def _nothing(_: Any) -> None:
    return None


def _unseen(_: Any) -> None:
    raise UnseenError


def _database(connection: Any) -> Any:
    """A file's committed rows are an output like any other. The rest dies with the process."""
    try:
        changes = connection.total_changes
    except connection.ProgrammingError:  # It is closed.
        return None
    cursor = connection.cursor()
    cursor.row_factory = None
    databases = cursor.execute("pragma database_list").fetchall()
    if not connection.in_transaction and all(file for _, _, file in databases):
        return None
    return changes, cursor.execute("pragma schema_version").fetchall()


def _cursor(cursor: Any) -> Any:
    """It holds its statement for as long as that has rows left."""
    if any(type(it).__name__ == "Statement" for it in gc.get_referents(cursor)):
        raise UnseenError
    return cursor.connection


def _drawing(start: Any) -> list[Any]:
    """The numbers and texts in a figure. Its pickles differ each time, and are ten times slower."""
    found, waiting, seen = list[Any](), [start], {id(start)}
    for holder in waiting:
        if isinstance(holder, list | tuple | dict):
            parts = list(dict.values(holder) if isinstance(holder, dict) else holder)
            found.append(len(parts))
        else:
            parts = [v for k, v in getattr(holder, "__dict__", {}).items() if k not in _OF_LAST_BAR]
        for it in parts:
            if isinstance(it, str | float | int | np.ndarray | np.generic):
                found.append(it)
            elif id(it) not in seen and _is_drawn(it):
                seen.add(id(it))
                waiting.append(it)
    return found


def _is_drawn(value: Any) -> bool:
    """Canvases and transforms change when any other figure is drawn, or fill in caches."""
    return isinstance(value, list | tuple | dict) or not _names(type(value)).isdisjoint(_DRAWN)


_CONTENTS: dict[str, Contents] = {
    **dict.fromkeys(
        [
            *("_struct.Struct", "_thread.RLock", "_thread.lock", "socket.socket"),
            *("threading.Barrier", "threading.Condition", "threading.Thread"),
            *("asyncio.events.AbstractEventLoop", "asyncio.runners.Runner"),
            *(f"asyncio.locks.{it}" for it in ("Barrier", "Condition", "Lock")),
            *("concurrent.futures.thread.ThreadPoolExecutor", "multiprocessing.pool.ThreadPool"),
            *(f"multiprocessing.synchronize.{it}" for it in ("Barrier", "Condition", "SemLock")),
            *("logging.Formatter", "logging.Handler", "logging.Logger"),
            *("logging.handlers.MemoryHandler", "logging.handlers.QueueListener"),
            *("distributed.client.Client", "distributed.deploy.cluster.Cluster"),
            *("distributed.lock.Lock", "distributed.semaphore.Semaphore"),
            *(f"mpi4py.MPI.{it}" for it in ("Comm", "Datatype", "Errhandler", "Group", "Info")),
            *(f"mpi4py.MPI.{it}" for it in ("Message", "Op", "Request", "Session", "Status")),
            *(f"mpi4py.MPI.{it}Type" for it in ("Bottom", "BufferAutomatic", "InPlace")),
            "mpi4py.MPI.Pickle",
            *("numba.core.ccallback.CFunc", "numba.core.dispatcher.Dispatcher"),
            "numba.core.types.abstract.Type",
            *("matplotlib.colors.Colormap", "matplotlib.font_manager.FontProperties"),
            "matplotlib.ticker.TickHelper",
            *("rich.console.Console", "rich.live.Live", "rich.progress.Progress"),
            *("rich.logging.RichHandler", "rich.status.Status"),
        ],
        _nothing,
    ),
    **dict.fromkeys(
        [
            "concurrent.futures.process.ProcessPoolExecutor",
            "multiprocessing.connection.Connection",
        ],
        _unseen,
    ),
    "asyncio.locks.Event": lambda it: it.is_set(),
    "asyncio.locks.Semaphore": lambda it: it._value,
    "threading.Event": lambda it: it.is_set(),
    "threading.Semaphore": lambda it: it._value,
    "multiprocessing.synchronize.Event": lambda it: it.is_set(),
    "logging.handlers.BufferingHandler": lambda it: len(it.buffer),
    "mpi4py.MPI.File": lambda it: it.Get_position() if it else None,
    "mpi4py.MPI.Win": lambda it: memoryview(it.tomemory()) if it else None,
    "mpi4py.MPI.buffer": memoryview,
    "mpi4py.MPI.memory": memoryview,
    "sqlite3.Connection": _database,
    "sqlite3.Cursor": _cursor,
    "sqlite3.Row": tuple,
    "tqdm.std.tqdm": lambda it: getattr(it, "iterable", None),
}
"""By a class's name. It goes for the subclasses in the same library too, but for iterators."""

_FUTURES = (
    *("_asyncio.Future", "asyncio.futures.Future", "concurrent.futures._base.Future"),
    *("distributed.client.Future", "multiprocessing.pool.ApplyResult"),
)

_OF_LIBRARIES: dict[str, Contents] = {
    **dict.fromkeys(
        ["saltpan._native", "saltpan._watched_dict", "saltpan.batch", "saltpan.teams"], _nothing
    ),
    **dict.fromkeys(["distributed", "mpi4py", "multiprocessing.pool", "sqlite3"], _unseen),
    "matplotlib": _drawing,
}
"""For the other classes of these modules. Their pickles would have only a name, or fail."""


def _name(kind: type) -> str:
    return f"{kind.__module__}.{kind.__name__}"


_names: Callable[[type], frozenset[str]] = functools.cache(
    lambda kind: frozenset(map(_name, kind.__mro__))
)


def is_within(module: str | None, *packages: str) -> bool:
    """Whether a module is one of these, or lies in one."""
    return any(f"{module}.".startswith(f"{it}.") for it in packages)


def contents_of(value: Any) -> Contents | None:
    """None if it must be looked into as any other object is."""
    kind: Any = type(value)
    return _contents_of(kind)


@functools.cache
def _contents_of(kind: type) -> Contents | None:
    library = kind.__module__.partition(".")[0]
    for base in kind.__mro__[: 1 if hasattr(kind, "__next__") else None]:
        if _name(base) in _CONTENTS and is_within(base.__module__, library):
            return _CONTENTS[_name(base)]
    return next((v for k, v in _OF_LIBRARIES.items() if is_within(kind.__module__, k)), None)


def is_future(value: Any) -> bool:
    """Whether it stands for one result, which may come at any time."""
    return not _names(type(value)).isdisjoint(_FUTURES)


def holds_nothing(value: Any) -> bool:
    """Whether a restarted program makes such an object anew, with no harm."""
    return contents_of(value) is _nothing
