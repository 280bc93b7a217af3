"""Replays the commits in the order of their versions, and compares every read with the result.

A transaction that only `outcome` showed to have committed has no known version. It *floats*: it may
take effect at any one version, but no later than the first read that shows any of it, the first
grant of one of its locks to another, or the first begin after the answer was given.

A part of a batch takes effect with its batch. What it saw of the ranges that it locks is compared
at the version that staged it, under the parts before it: nobody else has changed them by then.
"""

import dataclasses
import itertools
import math
import zlib
from collections.abc import Iterable, Iterator

import numpy as np

from ..layout import ARRAYS, Tile
from ..stamps import chunks, shortened, unwritten
from .history import History, Sight, Transaction, Violation

_MOST_GUESSES = 1024


class _Model:
    """The stamp in every element, as of some version."""

    def __init__(self, log_rows: int) -> None:
        self._stamps = {
            name: unwritten(Tile.of_rows(name, 0, layout.rows or log_rows))
            for name, layout in ARRAYS.items()
        }
        self.log_rows = 0

    def apply(self, txn: Transaction, undo: list | None = None) -> None:
        for part in txn.parts if txn.is_batch else ():
            self.apply(part, undo)
        for tile, stamped in () if txn.is_batch else txn.writes:
            if tile.array == "log":
                tile = Tile.of_rows("log", self.log_rows, self.log_rows + len(tile.rows))
                self.log_rows = tile.rows.stop
            stamps = self._stamps[tile.array][tile.index]
            if undo is not None:
                undo.append((stamps, stamps.copy()))
            stamps[...] = shortened(txn.stamp, tile.array) if stamped else unwritten(tile)

    def writers(self, tile: Tile) -> set[int]:
        return set(np.unique(self._stamps[tile.array][tile.index]).tolist())

    def zeros(self, tile: Tile) -> int:
        return int((self._stamps[tile.array][tile.index] == 0).sum())

    def mismatches(self, reader: Transaction, extra: Iterable[Transaction] = ()) -> list[Sight]:
        """The reads that would be wrong, if `extra` had taken effect too."""
        undo, log_rows = [], self.log_rows
        for txn in [*extra, *reader.parts]:
            self.apply(txn, undo)
        wrong = [sight for sight in reader.sights if not sight.own and not self._shows(sight)]
        if own := [sight for sight in reader.sights if sight.own]:
            self.apply(reader, undo)
            wrong += [sight for sight in own if not self._shows(sight)]
        for stamps, before in reversed(undo):
            stamps[...] = before
        self.log_rows = log_rows
        return wrong

    def _shows(self, sight: Sight) -> bool:
        if sight.tile.array == "log" and sight.tile.rows.stop != self.log_rows:
            return False
        checksum, stamps = 0, self._stamps[sight.tile.array]
        for _, chunk in chunks(sight.tile):
            checksum = zlib.crc32(np.ascontiguousarray(stamps[chunk.index]), checksum)
        return checksum == sight.checksum


def _appends(txn: Transaction) -> bool:
    return any(tile.array == "log" for tile, _ in txn.writes)


def _touches(writer: Transaction, sight: Sight) -> bool:
    return any(
        tile.overlaps(sight.tile) or tile.array == sight.tile.array == "log"
        for tile, _ in writer.writes
    )


class _Replay:
    def __init__(self, history: History) -> None:
        self._history = history
        self._by_stamp = {txn.stamp: txn for txn in history.transactions}
        appended = (tile for txn in history.transactions for tile, _ in txn.writes)
        self._model = _Model(sum(len(tile.rows) for tile in appended if tile.array == "log"))
        self._holders: set[Transaction] = set()  # They have their locks, and will commit.
        self._floating: dict[Transaction, int] = {}  # Each, with a version known to lack it.
        self.violations: list[Violation] = []

    def begin(self, txn: Transaction) -> None:
        for floater in list(self._floating):
            answered = min(a.returned for a in floater.answers if a.answer == "committed")
            if answered < txn.as_of:
                self._land(floater, txn.version, "outcome had called it committed")
        if txn.batch:
            if txn.version != txn.batch.version:
                self._report("Visible", f"{txn} began at another version than its batch")
            self._compare(dataclasses.replace(txn, parts=[]))
        elif not txn.is_batch:
            self._lock(txn)
            self._compare(txn)
            if txn.committed:
                self._holders.add(txn)
                if txn.in_doubt:
                    self._floating[txn] = txn.version

    def _stage(self, part: Transaction, batch: Transaction) -> None:
        version = part.committed_version
        if batch.result == "ok" and batch.committed_version <= version:
            self._report("Serialized", f"{part} was staged after its batch had committed")
        staged = dataclasses.replace(part, version=version, sights=part.locked_sights)
        self._lock(staged)
        self._compare(staged)
        if batch.committed:
            self._holders.add(part)
            if batch.in_doubt and part is batch.parts[-1]:
                self._floating[batch] = version

    def _lock(self, txn: Transaction) -> None:
        for holder in list(self._holders - set(txn.parts)) if (locks := txn.locks) else ():
            if not any(a.overlaps(b) for a in holder.locks for b in locks):
                continue
            if (holder.batch or holder) in self._floating:
                self._land(holder.batch or holder, txn.version, f"{txn} got its locks")
            elif holder in self._holders:
                self._report("Serialized", f"{txn} got locks that {holder} held, and committed")

    def commit(self, txn: Transaction) -> None:
        if txn.batch:
            self._stage(txn, txn.batch)
            return
        if _appends(txn):
            self._land_appends_before(txn.appended_at, txn.committed_version)
            if txn.appended_at != self._model.log_rows:
                rows = self._model.log_rows
                self._report("Serialized", f"{txn} appended at {txn.appended_at} to {rows} rows")
        self._holders -= {txn, *txn.parts}
        self._model.apply(txn)

    def _place(self, txn: Transaction) -> float:
        places = (self._history.places.get(each.stamp, math.inf) for each in [txn, *txn.parts])
        return min(places) if _appends(txn) else -1

    def _land_appends_before(self, row: float, version: int) -> None:
        for floater in sorted(self._floating, key=self._place):
            if 0 <= self._place(floater) < row:
                self._land(floater, version, "rows were appended after its own")

    def _land(self, floater: Transaction, version: int, why: str) -> None:
        if floater not in self._floating:
            return
        if version <= self._floating.pop(floater):
            self._report("Visible", f"version {version} lacks {floater}, although {why}")
        self._land_appends_before(self._place(floater), version)
        self._holders -= {floater, *floater.parts}
        self._model.apply(floater)

    def _compare(self, reader: Transaction) -> None:
        touching = [f for f in self._floating if any(_touches(f, s) for s in reader.sights)]
        possible = sorted(
            (f for f in touching if self._floating[f] < reader.version), key=self._place
        )
        counts = range(len(possible), -1, -1)
        guesses = (guess for n in counts for guess in itertools.combinations(possible, n))
        fits = [
            set(guess)
            for guess in itertools.islice(guesses, _MOST_GUESSES)
            if not self._model.mismatches(reader, guess)
        ]
        if not fits:
            self._explain(reader, self._model.mismatches(reader)[:1] or reader.sights)
            return
        # Several fit if a floater wrote just what was there already. Conclude only what all share.
        for floater in possible:
            if all(floater in fit for fit in fits):
                self._land(floater, reader.version, f"{reader} saw it")
            elif floater in self._floating and not any(floater in fit for fit in fits):
                self._floating[floater] = reader.version

    def _explain(self, reader: Transaction, sights: list[Sight]) -> None:
        sight = sights[0]
        expected, seen = self._model.writers(sight.tile), set(sight.writers or ())
        promise, found = "Saved or Visible", []
        # Where some zeros are right, only their number shows that there are others.
        more_zeros = sight.zeros - self._model.zeros(sight.tile)
        may_clear = sight.own or reader.parts or any(_touches(f, sight) for f in self._floating)
        if more_zeros > 0 and seen <= expected and not may_clear:
            promise, found = "Loud", [f"{more_zeros} more zeros"]
        for stamp in sorted(seen - expected - {reader.stamp})[:3]:
            writer = self._by_stamp.get(stamp)
            if writer is None:
                found.append(f"the unknown stamp {stamp}" if stamp else "zeros")
                promise = promise if stamp else "Loud"
            elif writer.committed:
                found.append(f"{writer}, version {writer.committed_version}")
            else:
                found.append(f"{writer}, which never committed ({writer.result})")
                promise = "Refused"
        missing = [str(self._by_stamp.get(s, s)) for s in sorted(expected - seen)[:3]]
        self._report(
            promise,
            f"{reader} read {sight.tile} wrongly at version {reader.version}"
            f" ({'view' if reader.views else 'copy'}{', own writes' * sight.own}):"
            f" found {found}; lacked {missing}",
        )

    def _report(self, promise: str, what: str) -> None:
        self.violations.append(Violation(promise, what))


def check_contents(history: History) -> Iterator[Violation]:
    begun = [txn for txn in history.transactions if txn.begun]
    # A version holds its own commit, so that comes before the begins at it.
    steps = [(txn.version, 1, txn.called, txn) for txn in begun]
    steps += [(t.committed_version, 0, t.called, t) for t in begun if t.writer and t.result == "ok"]
    replay = _Replay(history)
    for _, is_begin, _, txn in sorted(steps, key=lambda step: step[:3]):
        (replay.begin if is_begin else replay.commit)(txn)
    yield from replay.violations
