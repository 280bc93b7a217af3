"""The last look at a pool: every byte, every name, and every outcome left in doubt."""

import random
from collections.abc import Iterator
from pathlib import Path

from . import shelf
from .checks.history import History
from .client import Client
from .layout import ARRAYS, Tile
from .record import read_all
from .workload import Plan, Step

_PIECES = 16
_ASKED_AGAIN = 500


def pieces() -> Iterator[Tile]:
    """Tiles that cover every array of a fixed size."""
    for name, layout in ARRAYS.items():
        step = max(1, layout.rows // _PIECES)
        for row in range(0, layout.rows, step):
            yield Tile.of_rows(name, row, min(layout.rows, row + step))


def read(client: Client, tile: Tile) -> bool:
    return client.run(Plan([Step("read", tile)], views=False, timeout_s=30)).result == "ok"


def read_everything(client: Client) -> list[Tile]:
    """Returns the tiles that could not be read. The checker judges why."""
    tiles = [*pieces(), Tile.of_rows("log", 0, 0)]
    return [tile for tile in tiles if not read(client, tile)]


def ask_questions(client: Client, *records: Path) -> None:
    """Asks about all that did not plainly commit and a sample of the rest; looks at each shelf."""
    history = History(read_all(*records))
    writers = [txn for txn in history.transactions if txn.id and txn.writer]
    doubtful = [txn for txn in writers if txn.result not in ("ok", "aborted")]
    doubtful += [change for changes in history.changes.values() for change in changes if change.id]
    for each in doubtful + random.sample(writers, min(_ASKED_AGAIN, len(writers))):
        if not client.ask(each.id):
            client.log.add("trouble", what="outcome did not answer in the audit")
            return
    for name in history.changes:
        for what in shelf.everything():
            shelf.look(client, name, what)
