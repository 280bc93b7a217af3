"""A client of the catalog. It changes a shelf of names that is its own, and looks at everyone's.

A shelf is a mapping with one writer, so the checker knows every state that it has been in:

    array/NAME      an array under the shelf's prefix; the value is its attribute "n"
    snapshot/NAME   a snapshot of the workload's arrays, which its owner keeps reading
    board           the shelf's attribute on one array that all shelves share
"""

import random
import threading
import time
from collections.abc import Callable
from functools import partial

import saltpan

from . import workload
from .client import Client
from .layout import BOARD, PREFIX, SHELVES

_NAMES = ["a", "b", "c", "d"]
_TURNS_PER_SNAPSHOT = 100  # On average. Enough that it meets a few episodes.


def look(client: Client, shelf: str, what: str) -> None:
    """Records the value of a key, or the names under "array/" or "snapshot/"."""
    pool, start, called = client.pool, f"{SHELVES}{shelf}/", client.log.now()
    try:
        if what == "board":
            found = pool.open(BOARD).attrs.get(shelf)
        elif what.endswith("/"):
            names = pool.list(start) if what == "array/" else pool.list_snapshots()
            found = [what + name.removeprefix(start) for name in names if name.startswith(start)]
        else:
            try:
                array = pool.open(start + what.removeprefix("array/"))
            except saltpan.NotFound:
                array = None
            found = array and array.attrs["n"]
    except (saltpan.Unavailable, saltpan.NotFound):  # It may be renamed as it is looked at.
        return
    client.log.add("look", shelf=shelf, what=what, found=found, called=called)


def everything() -> list[str]:
    """All that `look` can look at."""
    return ["board", "array/", "snapshot/", *(f"array/{name}" for name in _NAMES)]


class Owner:
    def __init__(self, client: Client, draw: random.Random, stop: threading.Event) -> None:
        self._client = client
        self._pool = client.pool
        self._draw = draw
        self._stop = stop
        # Each life has a new shelf, since the last may have ended in the middle of a change.
        self._shelf = f"{client.pool.node}-{time.time_ns():x}"
        self._state: dict[str, int] = {}
        self._changes = 0

    def take_turn(self) -> None:
        draw = self._draw
        self._changes += 1
        draw.choice([self._change_arrays, self._change_arrays, self._post])(self._changes)
        if not self._stop.is_set():
            self._use_snapshot()
        try:
            shelves = [*self._pool.open(BOARD).attrs, self._shelf]
        except saltpan.Unavailable:
            return
        for shelf in (self._shelf, draw.choice(shelves[-20:])):
            look(self._client, shelf, draw.choice(everything()))

    def _path(self, key: str) -> str:
        return f"{SHELVES}{self._shelf}/{key.partition('/')[2]}"

    def _change_arrays(self, n: int) -> None:
        one, other = (f"array/{name}" for name in self._draw.sample(_NAMES, 2))
        pool, path, state, choice = self._pool, self._path(one), self._state, self._draw.random()
        if one not in state:
            self._change({one: n}, lambda: pool.create(path, 1, attrs={"n": n}))
        elif choice < 0.2:
            self._change({one: None}, lambda: pool.delete(path))
        elif choice < 0.6:
            self._change({one: n}, lambda: pool.open(path).attrs.update(n=n))
        else:
            names = {path: self._path(other)} | (
                {self._path(other): path} if other in state else {}
            )
            self._change({one: state.get(other), other: state[one]}, partial(pool.rename, names))

    def _post(self, n: int) -> None:
        self._change({"board": n}, lambda: self._pool.open(BOARD).attrs.update({self._shelf: n}))

    def _use_snapshot(self) -> None:
        key = next((key for key in self._state if key.startswith("snapshot/")), None)
        if key is None:
            self._clear_up()
            key = f"snapshot/{self._changes}"
            self._change({key: 1}, partial(self._pool.create_snapshot, self._path(key), PREFIX))
        elif self._draw.random() < 1 / _TURNS_PER_SNAPSHOT:
            self._change({key: None}, partial(self._pool.delete_snapshot, self._path(key)))
        else:
            self._read(self._path(key))

    def _clear_up(self) -> None:
        """Checks the snapshots that this node's earlier lives left, and deletes all but the first.

        Each keeps a version of the maps, so those of many power cuts would fill the directory.
        """
        log, start = self._client.log, f"{SHELVES}{self._pool.node}-"
        called = log.now()
        try:
            left = sorted(name for name in self._pool.list_snapshots() if name.startswith(start))
        except saltpan.Unavailable:
            return
        places = [name.removeprefix(SHELVES).split("/") for name in left]
        # On record first, or deleting one that should not exist would hide it.
        for shelf in {shelf for shelf, _ in places}:
            found = [f"snapshot/{number}" for other, number in places if other == shelf]
            log.add("look", shelf=shelf, what="snapshot/", found=found, called=called)
        for name in left:
            self._read(name)
        for name, (shelf, number) in zip(left[1:], places[1:], strict=True):
            delete = partial(self._pool.delete_snapshot, name)
            self._make(shelf, {f"snapshot/{number}": None}, delete)

    def _read(self, name: str) -> None:
        try:
            snapshot = self._pool.open_snapshot(name)
        except saltpan.Unavailable:
            return
        log_rows = len(snapshot[PREFIX + "log"])
        self._client.run(workload.of_snapshot(self._draw, log_rows), snapshot)

    def _change(self, effect: dict[str, int | None], make: Callable[[], object]) -> None:
        if self._make(self._shelf, effect, make):
            self._state = {key: n for key, n in (self._state | effect).items() if n is not None}

    def _make(self, shelf: str, effect: dict[str, int | None], make: Callable[[], object]) -> bool:
        """Makes a change, and finds out whether it happened. None removes a key."""
        log = self._client.log
        log.add("change", shelf=shelf, effect=effect)
        try:
            make()
        except saltpan.Error as error:
            id = error.id if isinstance(error, saltpan.OutcomeUnknown) else None
            log.add("changed", shelf=shelf, result=type(error).__name__, why=str(error), id=id)
            return bool(id) and self._settle(id) == "committed"
        log.add("changed", shelf=shelf, result="ok")
        return True

    def _settle(self, id: str) -> str | None:
        while not self._stop.wait(0.1):
            if answer := self._client.ask(id):
                return answer
        return None
