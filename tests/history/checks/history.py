"""A record, gathered into transactions, catalog changes, episodes and the deaths of clients."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from ..layout import SHELVES, Tile
from ..record import Episode, Harm

SLOW_S = 1
REFUSALS = {"Refused", "NoSpace", "Unavailable", "aborted"}


class Violation(NamedTuple):
    promise: str
    what: str


class Sight(NamedTuple):
    """One read. If `own`, it shows the transaction's own writes too."""

    tile: Tile
    own: bool
    checksum: int
    writers: list[int] | None
    zeros: int


class Answer(NamedTuple):
    answer: str
    called: float
    returned: float


@dataclass(eq=False, slots=True)
class Transaction:
    stamp: int
    node: int
    client: str
    called: float
    ranges: list[tuple[str, Tile]]
    views: bool
    last: float  # The time of its last event.
    as_of: float  # It must show every commit before this: its call, or its snapshot's creation.
    snapshot: str | None = None
    frozen: tuple[float, float] | None = None  # From when to when its program was stopped.
    id: str | None = None
    begun: float | None = None
    version: int | None = None
    sights: list[Sight] = field(default_factory=list)
    writes: list[tuple[Tile, bool]] = field(default_factory=list)  # False means the fill value.
    ending: float | None = None
    abort: bool = False
    dying: bool = False
    ended: float | None = None
    result: str | None = None  # None if its client died first.
    why: str = ""
    lost: list | None = None
    committed_version: int | None = None
    appended_at: int | None = None
    answers: list[Answer] = field(default_factory=list)
    batch: "Transaction | None" = None  # It is a part, and `committed_version` only staged it.
    locked_sights: list[Sight] = field(default_factory=list)  # A part's, of what it locks.
    parts: list["Transaction"] = field(default_factory=list)  # Staged in it, or before it.

    @property
    def is_batch(self) -> bool:
        return not self.ranges

    @property
    def writer(self) -> bool:
        return self.is_batch or any(intent != "read" for intent, _ in self.ranges)

    @property
    def locks(self) -> list[Tile]:
        return [tile for intent, tile in self.ranges if intent in ("write", "update")]

    @property
    def in_doubt(self) -> bool:
        """Its commit may have been sent, and its end call did not say how that went."""
        sent = self.writer and self.ending is not None and not self.abort
        return sent and self.result in (None, "OutcomeUnknown")

    @property
    def committed(self) -> bool:
        if self.batch and not self.batch.committed:
            return False
        if self.in_doubt:
            return any(answer.answer == "committed" for answer in self.answers)
        return self.writer and self.result == "ok"

    def __str__(self) -> str:
        return f"{self.id or self.stamp} of client {self.client} at {self.called:.3f}"


@dataclass
class Change:
    """One change to a shelf of the catalog."""

    shelf: str
    effect: dict[str, int | None]
    called: float
    returned: float = math.inf
    result: str | None = None  # None if its client died first.
    why: str = ""
    id: str | None = None
    answers: list[Answer] = field(default_factory=list)

    @property
    def happened(self) -> bool | None:
        if self.result in (None, "OutcomeUnknown"):
            return self.answers[0].answer == "committed" if self.answers else None
        return self.result == "ok"

    @property
    def over(self) -> float:
        """When it was first known how it went."""
        if self.result == "OutcomeUnknown":
            return min((answer.returned for answer in self.answers), default=math.inf)
        return self.returned


class Look(NamedTuple):
    shelf: str
    what: str
    found: list[str] | int | None
    called: float
    returned: float


class Death(NamedTuple):
    """A client's process ended, in or after the transaction `last`."""

    client: str
    node: int
    time: float
    status: int | str
    last: Transaction | None


class History:
    def __init__(self, events: Iterable[dict]) -> None:
        self.episodes: list[Episode] = []
        self.deaths: list[Death] = []
        self.troubles: list[str] = []
        self.changes: dict[str, list[Change]] = defaultdict(list)  # By shelf.
        self.looks: dict[str, list[Look]] = defaultdict(list)
        self._snapshots: dict[str, float] = {}  # When each was asked for.
        self.places: dict[int, int] = {}  # The first row of the log in which a stamp was seen.
        self._by_stamp: dict[int, Transaction] = {}
        self._latest: dict[str, Transaction | None] = {}
        self._answers: dict[str, list[Answer]] = defaultdict(list)
        self.large: list[dict] = []  # The events of large.py's clients, which it checks itself.
        self.reads: dict[tuple[Transaction, float], float] = {}  # Slow ones, from when to when.
        for event in events:
            if "-large-" in event["client"]:
                self.large.append(event)
            elif "stamp" in event:
                self._add_step(event)
            elif "shelf" in event:
                self._add_to_shelf(event)
            else:
                self._add_other(event)
        self.transactions = sorted(self._by_stamp.values(), key=lambda txn: txn.called)
        for txn in self.transactions:
            txn.answers = self._answers.get(txn.id, [])
        for change in itertools.chain(*self.changes.values()):
            change.answers = self._answers.get(change.id, [])
        self.episodes.sort(key=lambda episode: episode.harms[0].start)
        self._starts = [episode.harms[0].start for episode in self.episodes]
        ends = (episode.recovered or math.inf for episode in self.episodes)
        self._all_ended = list(itertools.accumulate(ends, max))

    def during(self, start: float, stop: float) -> list[Episode]:
        """The episodes that the pool had not recovered from, at some time in a span."""
        first, last = bisect.bisect_left(self._all_ended, start), bisect.bisect(self._starts, stop)
        return [each for each in self.episodes[first:last] if start <= (each.recovered or math.inf)]

    def _add_step(self, event: dict) -> None:
        kind, stamp, time = event["e"], event["stamp"], event["t"]
        if kind == "call":
            ranges = [(intent, Tile.decode(tile)) for intent, tile in event["ranges"]]
            where = event["node"], event["client"]
            snapshot = event.get("snapshot")
            as_of = self._snapshots[snapshot] if snapshot else time
            txn = Transaction(stamp, *where, time, ranges, event["views"], time, as_of, snapshot)
            if "batch" in event:
                txn.batch = self._by_stamp[event["batch"]]
                txn.as_of = txn.batch.as_of
            self._by_stamp[stamp] = self._latest[txn.client] = txn
        txn = self._by_stamp[stamp]
        txn.last = time
        if kind == "begun":
            txn.begun, txn.id, txn.version = time, event["id"], event["version"]
            if not txn.writer and time - txn.called > SLOW_S:
                self.reads[txn, txn.called] = time
        elif kind == "saw":
            tile = Tile.decode(event["tile"])
            sight = Sight(tile, event["own"], event["checksum"], event["writers"], event["zeros"])
            sights = txn.locked_sights if event.get("locked") else txn.sights
            if sight not in sights:  # A later pass that saw the same needs no second look.
                sights.append(sight)
            if time - event.get("since", time) > SLOW_S:
                self.reads[txn, event["since"]] = time
            for writer, row in event.get("places", ()):
                self.places[writer] = min(row, self.places.get(writer, row))
        elif kind == "wrote":
            txn.writes = [(Tile.decode(tile), stamped) for tile, stamped in event["writes"]]
        elif kind == "freezing":
            txn.frozen = time, time + event["seconds"]
        elif kind == "ending":
            txn.ending, txn.abort, txn.dying = time, event["abort"], event["dying"]
            self._latest[txn.client] = txn
        elif kind in ("ended", "failed"):
            txn.ended, txn.result, txn.why = time, event["result"], event.get("why", "")
            txn.lost, txn.committed_version = event.get("lost"), event.get("version")
            txn.appended_at = next(iter(event.get("appended_at", ())), None)
            if txn.batch and txn.writer and txn.result == "ok":
                txn.parts = txn.batch.parts.copy()
                txn.batch.parts.append(txn)
                txn.batch.writes += txn.writes

    def _add_to_shelf(self, event: dict) -> None:
        kind, shelf, time = event["e"], event["shelf"], event["t"]
        if kind == "look":
            found = sorted(event["found"]) if event["what"].endswith("/") else event["found"]
            self.looks[shelf].append(Look(shelf, event["what"], found, event["called"], time))
        elif kind == "change":
            self.changes[shelf].append(Change(shelf, event["effect"], time))
            for key in event["effect"]:
                if key.startswith("snapshot/"):
                    self._snapshots.setdefault(SHELVES + key.replace("snapshot", shelf), time)
        elif kind == "changed":
            change = self.changes[shelf][-1]
            change.returned, change.result = time, event["result"]
            change.why, change.id = event.get("why", ""), event.get("id")

    def _add_other(self, event: dict) -> None:
        kind, client = event["e"], event["client"]
        if kind == "outcome":
            self._answers[event["id"]].append(Answer(event["answer"], event["called"], event["t"]))
        elif kind == "exit":
            last = self._latest.pop(client, None)
            self.deaths.append(Death(client, event["node"], event["t"], event["status"], last))
        elif kind == "trouble":
            self.troubles.append(event["what"])
        elif kind == "episode":
            fields = {name: event[name] for name in Episode.__dataclass_fields__}
            fields["harms"] = [Harm(**harm) for harm in event["harms"]]
            self.episodes.append(Episode(**fields))
