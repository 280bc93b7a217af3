"""Hands tests to workers, the longest first, and starts a heavy one only when there is room.

A worker of pytest-xdist begins a test only once it knows the one after it, since that decides which
fixtures it keeps. So each holds one test *in hand*, and starts it when it is sent another. What
follows a long test is a short one, so that nothing long ever waits behind it.
"""

from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass

from scheduling.costs import Cost

# What one worker's test may use without counting as heavy.
_LIGHT_CORES = 1.5
_LIGHT_MIB_A_SECOND = 20


@dataclass(frozen=True)
class Room:
    """What the heavy tests may use together. One that needs more runs with no other heavy one."""

    cores: float
    mib_a_second: float

    def share_of(self, cost: Cost) -> float:
        if cost.is_short:
            return 0
        cores, rate = cost.cpu_seconds / cost.seconds, cost.mib_written / cost.seconds
        if cores <= _LIGHT_CORES and rate <= _LIGHT_MIB_A_SECOND:
            return 0
        return min(1, max(cores / self.cores, rate / self.mib_a_second))


@dataclass
class _Worker:
    running: int | None = None
    in_hand: int | None = None
    is_dismissed: bool = False


class Queue:
    """Tests are numbered in the order of collection."""

    def __init__(self, files: Sequence[str], costs: Sequence[Cost], room: Room) -> None:
        self._files, self._costs = files, costs
        self._shares = [room.share_of(cost) for cost in costs]
        self._workers: dict[Hashable, _Worker] = {}
        self._long: list[int] = []
        self._short: dict[str, list[int]] = {}
        self.put_back(*range(len(costs)))

    def put_back(self, *tests: int) -> None:
        for test in tests:
            if self._costs[test].is_short:
                self._short.setdefault(self._files[test], []).append(test)
            else:
                self._long.append(test)
        # The room is what is scarce, so the heavy ones have the first claim on a worker.
        self._long.sort(key=lambda test: (not self._shares[test], -self._costs[test].seconds))

    def add(self, worker: Hashable) -> None:
        self._workers[worker] = _Worker()

    def remove(self, worker: Hashable) -> int | None:
        """Takes back a worker's next test, and returns the one that it was running."""
        gone = self._workers.pop(worker)
        if gone.in_hand is not None:
            self.put_back(gone.in_hand)
        return gone.running

    def finished(self, worker: Hashable) -> None:
        self._workers[worker].running = None

    @property
    def is_empty(self) -> bool:
        """Whether every test has begun."""
        in_hand = any(worker.in_hand is not None for worker in self._workers.values())
        return not (in_hand or self._long or self._short)

    def orders(self) -> Iterator[tuple[Hashable, int | None]]:
        """What to send now: to a worker, its next test, or None if there is no more for it."""
        for name, worker in self._workers.items():
            while worker.running is None and not worker.is_dismissed:
                if worker.in_hand is not None and not self._may_start(worker.in_hand):
                    break
                worker.running, worker.in_hand = worker.in_hand, None
                worker.in_hand = self._take(after=worker.running)
                worker.is_dismissed = worker.in_hand is None
                yield name, worker.in_hand

    def _used_by(self, tests: Iterator[int | None]) -> float:
        return sum(self._shares[test] for test in tests if test is not None)

    def _may_start(self, test: int) -> bool:
        used = self._used_by(worker.running for worker in self._workers.values())
        return not self._shares[test] or used + self._shares[test] <= 1

    def _take(self, after: int | None) -> int | None:
        if after is not None and not self._costs[after].is_short and self._short:
            return self._take_short(after)
        workers = self._workers.values()
        promised = self._used_by(test for it in workers for test in (it.running, it.in_hand))
        for test in self._long:
            if not self._shares[test] or promised + self._shares[test] <= 1:
                self._long.remove(test)
                return test
        if self._short:
            return self._take_short(after)
        return self._long.pop(0) if self._long else None

    def _take_short(self, after: int | None) -> int:
        """A worker keeps to one file, for its fixtures, and to its order."""
        file = None if after is None else self._files[after]
        if file not in self._short:
            # One that no other worker is in, if there is any: each goes to the back when begun.
            file = next(iter(self._short))
            self._short[file] = self._short.pop(file)
        test = self._short[file].pop(0)
        if not self._short[file]:
            del self._short[file]
        return test
