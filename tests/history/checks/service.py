"""Checks what must keep working, and how quickly, given the faults at the time."""

import itertools
import math
import signal
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from ..layout import ARRAYS, PREFIX, Tile
from .history import History, Transaction, Violation

LIMIT_S = 10
_RESTING_S, _TRYING_S = 27, 30
_RESTART_WAIT_S = 60
_CALM_S = 0.9  # Just under a run's rest between two episodes.

# Faults in which a node's process does not run, or may stop itself.
_STOPPED = {"kill", "pause", "wipe", "rollback", "flip", "failing-disk", "power-cut", "destroy"}
_STOPPED |= {"clone"}
# Faults after which a node's locks must be freed.
_SILENT = _STOPPED | {"isolate", "split", "deaf", "mute"}
# Faults that only end a node's process, and spoil at most its own disk.
_RESTARTS = {"kill", "wipe", "rollback", "flip"}
# Faults that are no excuse for anything.
_HARMLESS = {"clock"}


class Wait(NamedTuple):
    seconds: float
    what: str


def _harmed(history: History, node: int, start: float, stop: float, kinds=None) -> bool:
    return any(
        harm.node == node and harm.start <= stop and harm.kind in (kinds or {harm.kind} - _HARMLESS)
        for episode in history.during(start, stop)
        for harm in episode.harms
    )


def _excused(history: History, node: int, start: float, stop: float) -> bool:
    """Whether a client had no right to service: its own node was hit, or more than two were."""
    beyond = any(episode.beyond for episode in history.during(start, stop))
    return beyond or _harmed(history, node, start, stop)


def _context(history: History, start: float, stop: float) -> str:
    return ", ".join(episode.name for episode in history.during(start, stop)) or "no fault"


def end_calls(history: History, *, unharmed: bool = False) -> Iterator[Wait]:
    """Every end call whose own node was running; or only those with a right to service."""
    died = {death.last: death.time for death in history.deaths}
    for txn in history.transactions:
        stop = txn.ended or died.get(txn)
        if txn.ending and stop:
            span = txn.node, txn.ending, stop
            if not (_excused(history, *span) if unharmed else _harmed(history, *span, _STOPPED)):
                context = _context(history, txn.ending, stop)
                # A program cannot be handed its answer while it is frozen.
                froze, thawed = txn.frozen or (math.inf, math.inf)
                frozen_s = max(0, min(stop, thawed) - max(txn.ending, froze))
                seconds = stop - txn.ending - frozen_s
                yield Wait(seconds, f"the end call of {txn}: {txn.result} ({context})")


def slow_reads(history: History) -> Iterator[Wait]:
    """Reads, and begins that take no lock, of programs that ran and had a right to service."""
    for (txn, start), stop in history.reads.items():
        is_scratch = any(ARRAYS[tile.array].scratch for _, tile in txn.ranges)
        if not (txn.frozen or is_scratch or _excused(history, txn.node, start, stop)):
            yield Wait(stop - start, f"a read of {txn} ({_context(history, start, stop)})")


def _served_spans(history: History, node: int, start: float, stop: float) -> Iterator[tuple]:
    """The parts of a span in which a node's clients had a right to service."""
    for episode in history.during(start, stop):
        harms = [h for h in episode.harms if h.node == node and h.kind not in _HARMLESS]
        if harms := episode.harms if episode.beyond else harms:
            yield start, min(stop, harms[0].start)
            start = max(start, episode.recovered or math.inf)
    yield start, stop


def _probes(history: History, role: str) -> dict[int, list[Transaction]]:
    by_node = defaultdict(list)
    for txn in history.transactions:
        if txn.client.endswith(role):
            by_node[txn.node].append(txn)
    return by_node


def commit_gaps(history: History) -> Iterator[Wait]:
    """The times between one node's commits of its pulse."""
    exits = {death.node: death.time for death in history.deaths if death.client.endswith("probes")}
    for node, pulses in _probes(history, "pulse").items():
        times = [txn.ended for txn in pulses if txn.result == "ok"]
        last = max(pulses[-1].last, exits.get(node, 0) if pulses[-1].result is None else 0)
        for gap in itertools.pairwise([pulses[0].called, *times, last]):
            for start, stop in _served_spans(history, node, *gap):
                context = _context(history, start, stop)
                yield Wait(
                    stop - start, f"node {node} committed nothing from {start:.3f} ({context})"
                )


def lock_waits(history: History) -> Iterator[Wait]:
    """Waits for the ring's locks, counted from the last fault that silenced a node."""
    exits = {death.node: death.time for death in history.deaths if death.client.endswith("probes")}
    for node, turns in _probes(history, "ring").items():
        times = [txn.begun for txn in turns if txn.begun]
        last = max(turns[-1].last, exits.get(node, 0) if turns[-1].result is None else 0)
        for gap in itertools.pairwise([turns[0].called, *times, last]):
            for start, stop in _served_spans(history, node, *gap):
                harms = [h for e in history.during(start, stop) for h in e.harms if h.start < stop]
                # A node that is merely slow may keep its locks.
                if all(harm.kind != "lossy" for harm in harms):
                    start = max([start, *(harm.start for harm in harms if harm.kind in _SILENT)])
                    context = _context(history, start, stop)
                    yield Wait(
                        stop - start, f"node {node} got no lock from {start:.3f} ({context})"
                    )


def check_bounds(history: History) -> Iterator[Violation]:
    measures = {"Bounded": end_calls, "Progress": commit_gaps, "Locks freed": lock_waits}
    for promise, waits in measures.items():
        for wait in waits(history):
            if wait.seconds > LIMIT_S:
                yield Violation(promise, f"{wait.seconds:.1f} s: {wait.what}")


def _may_lose(history: History, txn: Transaction, stop: float) -> bool:
    if any(ARRAYS[tile.array].scratch for _, tile in txn.ranges):
        return bool(history.during(-math.inf, stop))
    is_excused = _excused(history, txn.node, txn.called, stop)
    return is_excused and not _outlives_restarts(history, txn, stop)


def _outlives_restarts(history: History, txn: Transaction, stop: float) -> bool:
    """Whether it only reads, and its node was only restarted: see docs/restarts.md.

    A frozen program cannot claim its version in time, a batch's or a snapshot's version may go
    with it, and a full pool may give one up.
    """
    if txn.writer or txn.frozen or txn.batch or txn.snapshot:
        return False
    for episode in history.during(txn.called, stop):
        away_s = min(episode.recovered or math.inf, stop) - episode.harms[0].start
        own = {harm.kind for harm in episode.harms if harm.node == txn.node}
        is_full = any(harm.kind == "full-disk" for harm in episode.harms)
        if episode.beyond or is_full or away_s >= _RESTART_WAIT_S or own - _RESTARTS - _HARMLESS:
            return False
    return True


def _names_its_bytes(txn: Transaction) -> bool:
    name, start, stop = txn.lost
    name = name.removeprefix(PREFIX)
    if name not in ARRAYS or start >= stop:
        return False
    row_bytes = ARRAYS[name].columns * int(ARRAYS[name].dtype[1:])
    rows = Tile.of_rows(name, start // row_bytes, -(-stop // row_bytes))
    return any(t.overlaps(rows) or t.array == name == "log" for _, t in txn.ranges)


def check_errors(history: History) -> Iterator[Violation]:
    """Bytes are lost only beyond two losses, and nothing else fails without a cause."""
    for txn in history.transactions:
        if txn.result in (None, "ok", "aborted"):
            continue
        span = (txn.batch or txn).called, txn.ended
        is_joining = txn.batch and not txn.begun
        failure = f"{txn} got {txn.result}: {txn.why} ({_context(history, *span)})"
        if txn.result == "RangeLost":
            if not _may_lose(history, txn, txn.ended):
                yield Violation("Saved", failure)
            if not _names_its_bytes(txn):
                yield Violation("Loud", f"{failure}, which names bytes that it did not declare")
        elif is_joining and txn.result == "Deadlock" and txn.batch.parts:
            pass  # Its batch holds locks while it waits for more.
        elif is_joining and txn.result == "NotFound" and not txn.batch.committed:
            if not history.during(*span):
                yield Violation("Unharmed", failure)
        elif txn.result not in ("Unavailable", "Refused", "NoSpace", "OutcomeUnknown"):
            yield Violation("Errors", failure)
        elif txn.begun and not txn.ending:
            if not _may_lose(history, txn, txn.ended):
                yield Violation("Unharmed", failure)
        elif not history.during(*span):
            timed_out = not txn.begun and txn.locks and txn.ended - txn.called > 2.9
            if not (timed_out or any(answer.called < txn.ended for answer in txn.answers)):
                yield Violation("Unharmed", failure)


def check_reads(history: History) -> Iterator[Violation]:
    """No fault excuses a read that went on failing through a time when the pool was whole."""
    for txn in history.transactions:
        if txn.begun and not txn.ending and txn.result == "Unavailable":
            # A program may rest or be frozen before it reads, so only its last half minute counts.
            start, stop = txn.ended - _TRYING_S, txn.ended
            if start - txn.begun > _RESTING_S and _longest_calm(history, start, stop) > _CALM_S:
                context = _context(history, start, stop)
                yield Violation("Reads", f"{txn} waited in vain: {txn.why} ({context})")


def _longest_calm(history: History, start: float, stop: float) -> float:
    longest = 0.0
    for episode in history.during(start, stop):
        longest = max(longest, episode.harms[0].start - start)
        start = max(start, episode.recovered or math.inf)
    return max(longest, stop - start)


def check_deaths(history: History) -> Iterator[Violation]:
    """A program dies only by its own hand, or of SIGBUS when its bytes cannot be reached."""
    for client, _, time, status, last in history.deaths:
        if status in (0, "stopped") or (status == -signal.SIGKILL and last and last.dying):
            continue
        if status == -signal.SIGBUS and last and last.views and _may_lose(history, last, time):
            continue
        context = _context(history, last.called if last else time, time)
        yield Violation("Unharmed", f"client {client} ended with {status} in {last} ({context})")


def check_recovery(history: History) -> Iterator[Violation]:
    for trouble in history.troubles:
        yield Violation("Recovery", trouble)
