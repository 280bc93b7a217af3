"""The record: files of JSON lines, one for each client, which may be merged from many machines.

Every event has a kind `e`, the `node` and `client` that it happened on, and a time `t`.

    start, exit     a client's life; `start` names its `clock`, and `exit` is written by its
                    recorder, with the `status`
    call, begun     a begin call, and its return with the `id` and `version`
                    (a batch is a transaction without ranges; the call of a part names its `batch`)
    saw, wrote      a summary of what was read; what was written
    failed          an error before the end call
    ending, ended   the end call, on record before it is made, and its `result`
    freezing        the program is about to be stopped for some `seconds`
    change, changed a change to a shelf of the catalog, and its `result`
    look            what a shelf was found to hold
    outcome         an answer of `pool.outcome`
    episode         faults, and when the pool had recovered from them (see `Episode`)
"""

import json
import os
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path

from .clocks import TIMEKEEPER, clock_of

FORMAT = 2


class Log:
    """Appends one client's events. With `sync`, each survives a power cut."""

    def __init__(self, records: Path, node: int | None, client: str, *, sync: bool = False) -> None:
        records.mkdir(parents=True, exist_ok=True)
        self.now = clock_of(records)
        self.path = records / f"{client}.jsonl"
        self._common = {"node": node, "client": client}
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND | (os.O_DSYNC if sync else 0)
        self._fd = os.open(self.path, flags, 0o644)
        os.write(self._fd, b"\n")  # Ends a line that the last writer left torn.
        self.add("start", format=FORMAT, clock=self.now.name)

    def add(self, kind: str, **fields: object) -> None:
        event = {"e": kind, "t": self.now(), **self._common, **fields}
        os.write(self._fd, json.dumps(event, separators=(",", ":")).encode() + b"\n")


@dataclass
class Harm:
    """One fault, on one node."""

    kind: str
    node: int
    start: float
    aim: str = "any"


@dataclass
class Episode:
    """Faults that overlap. The pool is fully protected when one starts."""

    name: str
    harms: list[Harm] = field(default_factory=list)
    beyond: bool = False  # More than two losses at once: only Loud and safety are promised.
    undone: float | None = None  # The last fault ended.
    recovered: float | None = None  # Fully protected again; never, if None.
    repair_s: float | None = None  # From a loss to full protection, with the nodes still gone.

    def record(self, log: Log) -> None:
        log.add("episode", **asdict(self))


def read_events(path: Path) -> Iterator[dict]:
    """A file's events. A line may be torn only where its writer was cut off."""
    torn = None
    with path.open("rb") as lines:
        for number, line in enumerate(lines, 1):
            if not line.strip():
                continue
            try:
                event = json.loads(line)
            except ValueError:
                torn = number
                continue
            if torn and event["e"] not in ("start", "exit"):
                raise ValueError(f"{path}:{torn} is damaged")
            if event["e"] == "start" and event["format"] != FORMAT:
                raise ValueError(f"{path} has format {event['format']}, not {FORMAT}")
            torn = None
            yield event


def read_all(*records: Path) -> Iterator[dict]:
    """The events under some directories, each client's in order."""
    clocks = set()
    for path in (path for directory in records for path in sorted(directory.rglob("*.jsonl"))):
        for event in read_events(path):
            # Faults belong to no node. Their times only say what a delay may be blamed on.
            if event["e"] == "start" and event["node"] is not None:
                clocks.add(event["clock"])
                if len(clocks) > 1:
                    raise ValueError(
                        f"{path} is by another machine's clock, so the order of events is "
                        f"unknown; record again with {TIMEKEEPER} set"
                    )
            yield event
