"""Probes that use the machine's processors and disk, but not the pool.

If they are late while the victim pauses, the machine may be starved. The pause is a violation all
the same: the probes only say where to look, and the pool may well be what starves the machine.
"""

import os
import sys
import threading
import time
from collections.abc import Callable

from .child import say

_REST_S = 0.02
_LATE_S = 0.03


def _probe(name: str, work: Callable[[], object]) -> None:
    while True:
        started = time.monotonic()
        time.sleep(_REST_S)
        work()
        end = time.monotonic()
        if (late := end - started - _REST_S) > _LATE_S:
            say("late", {"probe": name, "end": end, "seconds": round(late, 3)})


def probe(path: str) -> None:
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    probes = {"disk": lambda: os.pwrite(file, bytes(4096), 0), "cpu": lambda: sum(range(20_000))}
    for named in probes.items():
        threading.Thread(target=_probe, args=named, daemon=True).start()
    sys.stdin.read()
