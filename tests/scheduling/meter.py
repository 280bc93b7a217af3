"""Measures what the processes of each pytest worker use, from /proc.

A pool's nodes leave their parent, so no `getrusage` counts them. But they inherit the worker's name
in their environment.
"""

import contextlib
import os
import threading
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

_TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
_INTERVAL_S = 0.5


@dataclass
class _Process:
    """One process as it was last seen. Its use includes that of the children it has waited for."""

    parent: int
    ticks: int
    written: int


def _look_at(pid: int) -> _Process:
    stat = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    io = Path(f"/proc/{pid}/io").read_bytes().partition(b"\nwrite_bytes:")[2]
    return _Process(int(stat[1]), sum(map(int, stat[11:15])), int(io.split()[0]))


def _pids() -> set[int]:
    return {int(name) for name in os.listdir("/proc") if name.isdigit()}


class Meter:
    """Totals for each worker. They miss up to half a second of each node's end."""

    def __init__(self, run: str) -> None:
        self._run = f"PYTEST_XDIST_TESTRUNUID={run}".encode()
        self._workers: dict[int, str | None] = {}  # Of every process, None for a stranger's.
        self._alive: dict[int, _Process] = {}
        self._ticks_of_ended: Counter[str] = Counter()
        self._written_by_ended: Counter[str] = Counter()
        self._totals: tuple[Counter[str], Counter[str]] = Counter(), Counter()
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)
        self._thread.start()

    def add_worker(self, name: str, pid: int) -> None:
        self._workers[pid] = name

    def used(self, worker: str) -> tuple[float, int]:
        """The CPU seconds, and the bytes written to disk, so far."""
        ticks, written = self._totals
        return ticks[worker] / _TICKS_A_SECOND, written[worker]

    def stop(self) -> None:
        self._stopping.set()
        self._thread.join()

    def _watch(self) -> None:
        while not self._stopping.wait(_INTERVAL_S):
            self._sample()

    def _worker_of(self, pid: int) -> str | None:
        with contextlib.suppress(OSError, IndexError):
            variables = Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
            if self._run in variables:
                for variable in variables:
                    if variable.startswith(b"PYTEST_XDIST_WORKER="):
                        return variable.partition(b"=")[2].decode()
            return self._workers.get(_look_at(pid).parent)
        return None

    def _sample(self) -> None:
        known, pids = set(self._workers), _pids()
        for pid in sorted(pids - known):
            self._workers.setdefault(pid, self._worker_of(pid))
        for pid in known - pids:
            last = self._alive.pop(pid, None)
            # Otherwise it is now in its parent's use.
            if last and not self._workers.get(last.parent):
                self._ticks_of_ended[self._workers[pid]] += last.ticks
                self._written_by_ended[self._workers[pid]] += last.written
        for pid in known - pids:
            del self._workers[pid]
        ticks, written = self._ticks_of_ended.copy(), self._written_by_ended.copy()
        for pid in pids:
            if worker := self._workers[pid]:
                with contextlib.suppress(OSError, IndexError):
                    self._alive[pid] = _look_at(pid)
                if process := self._alive.get(pid):
                    ticks[worker] += process.ticks
                    written[worker] += process.written
        # One that ended meanwhile may have been counted by itself and again in its parent.
        for worker in {self._workers[pid] for pid in pids - _pids()}:
            ticks[worker], written[worker] = (total[worker] for total in self._totals)
        self._totals = ticks, written
