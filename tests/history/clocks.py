"""The one clock by which a record is ordered.

The checks take an event that has the earlier time to have happened first. That is exact if every
client reads the same clock, after a call has returned or before it is made. One machine has such a
clock. Separate machines ask a timekeeper for every reading, so that their own clocks do not matter.
"""

import contextlib
import os
import secrets
import socket
import time
from pathlib import Path
from typing import NoReturn

TIMEKEEPER = "SALTPAN_HISTORY_TIMEKEEPER"
"""The variable that gives the timekeeper's `HOST:PORT`."""
_RETRY_S = 0.02
_TIMEOUT_S = 60


class OwnClock:
    """The time of day when this machine first recorded, carried on by a clock that never jumps."""

    def __init__(self, records: Path) -> None:
        self.name = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        anchor = records / f"clock-{self.name}"
        with contextlib.suppress(FileExistsError):  # A link is made whole, and only once.
            anchor.symlink_to(repr(time.time() - time.monotonic()))
        self._offset_s = float(os.readlink(anchor))

    def __call__(self) -> float:
        return round(time.monotonic() + self._offset_s, 6)


class TimekeepersClock:
    """Each reading is taken between the call and its return."""

    def __init__(self, address: str) -> None:
        self._address = _split(address)
        self.name = self._ask()[0]

    def __call__(self) -> float:
        name, now = self._ask()
        if name != self.name:
            raise OSError("the timekeeper's machine has restarted; start a new record")
        return now

    def _ask(self) -> tuple[str, float]:
        question, deadline = secrets.token_hex(8), time.monotonic() + _TIMEOUT_S
        with socket.socket(type=socket.SOCK_DGRAM) as line:
            line.settimeout(_RETRY_S)
            while time.monotonic() < deadline:
                line.sendto(question.encode(), self._address)
                with contextlib.suppress(TimeoutError):
                    answered, name, now = line.recv(256).decode().split()
                    if answered == question:  # The port may have been an earlier reading's.
                        return name, float(now)
        raise TimeoutError(f"the timekeeper at {self._address} does not answer")


def clock_of(records: Path) -> OwnClock | TimekeepersClock:
    """The timekeeper's, if the environment names one."""
    address = os.environ.get(TIMEKEEPER)
    return TimekeepersClock(address) if address else OwnClock(records)


def keep_time(records: Path, address: str) -> NoReturn:
    """Be the timekeeper. Prints its address once it listens."""
    records.mkdir(parents=True, exist_ok=True)
    clock = OwnClock(records)
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.bind(_split(address))
        print("{}:{}".format(*line.getsockname()), flush=True)
        while True:
            question, asker = line.recvfrom(64)
            line.sendto(question + f" {clock.name} {clock()!r}".encode(), asker)


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return socket.gethostbyname(host), int(port)
