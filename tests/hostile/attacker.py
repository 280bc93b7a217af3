"""What an attack through the Python interface starts from, and how its errors are judged."""

import contextlib
import itertools
import os
import random
import re
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

import saltpan

from .child import say, violation

_CLEAR_ERRORS = saltpan.Error, ValueError, IndexError, MemoryError
_CLEAR_MESSAGE_LENGTHS = range(10, 4097)
_MAX_LINES = 40  # Of each kind.

_results: Counter[str] = Counter()
_lines: Counter[str] = Counter()
_numbers = itertools.count()


def report(kind: str, body: object) -> None:
    _lines[kind] += 1
    if _lines[kind] <= _MAX_LINES:
        say(kind, body)


@contextlib.contextmanager
def attempt(**trace: Any) -> Iterator[None]:
    """Calls that may be refused, with a clear error. `trace` must then be absent: see traces.py."""
    try:
        yield
        _results["ok"] += 1
    except _CLEAR_ERRORS as error:
        message = str(error)
        _results[re.sub(r'"[^"]*"|\d', "", message)[:90]] += 1
        if len(message) not in _CLEAR_MESSAGE_LENGTHS:
            report("violation", {"check": "clear", "what": f"an unclear error: {error!r:.200}"})
        if trace and not isinstance(error, saltpan.OutcomeUnknown | saltpan.AlreadyExists):
            report("absent", trace)
    except Exception:
        report("violation", {"check": "clear", "what": traceback.format_exc()[-600:]})


class Attacker:
    def __init__(self, dir: str, node: int, prefix: str, seed: int, writable_mib: int) -> None:
        self.dir, self.node, self.prefix = dir, node, prefix
        self.dice = random.Random(seed)
        # Without a quota a user is entitled to fill the pool with data, so that is no finding.
        self._writable_bytes = writable_mib << 20

    def connect(self) -> saltpan.Pool:
        return saltpan.connect(self.dir, self.node)

    def name(self) -> str:
        return f"{self.prefix}/{next(_numbers)}"

    def size(self, what: str, least: int, most: int) -> int:
        """Every order of magnitude is as likely as any other, and so are exact powers of two."""
        power = 1 << self.dice.randint(least.bit_length() - 1, most.bit_length() - 1)
        size = min(max(power + self.dice.choice([0, self.dice.randrange(power)]), least), most)
        report("note", f"{size} {what}")
        return size

    def spend(self, count_bytes: int) -> None:
        """Never returns once the attack has stored its share."""
        self._writable_bytes -= count_bytes
        if self._writable_bytes < 0:
            threading.Event().wait()

    def in_parallel(self, count: int, work: Callable[[int, random.Random], None]) -> None:
        """Repeats `work` without end in each of `count` threads, with draws of its own."""

        def repeat(rank: int, dice: random.Random) -> None:
            while True:
                with attempt():
                    work(rank, dice)

        for rank in range(count):
            dice = random.Random(self.dice.getrandbits(32))
            with contextlib.suppress(RuntimeError):  # The machine has no more threads.
                threading.Thread(target=repeat, args=(rank, dice), daemon=True).start()
        threading.Event().wait()

    def run(self, attack: Callable[["Attacker", saltpan.Pool], None], seconds: float) -> None:
        """Repeats the attack, and exits in the midst of it."""

        def end() -> None:
            say("results", dict(_results))
            os._exit(0)

        threading.Timer(seconds, end).start()
        while True:
            with attempt():
                attack(self, self.connect())
            time.sleep(0.02)


def check_for_secret(found: bytes, secret: bytes, where: str) -> None:
    if secret in found:
        violation("private", f"read the victim's private bytes through {where}")
