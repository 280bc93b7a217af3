"""The day's log: lines of JSON on standard output, which many processes share."""

import contextlib
import json
import os
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

Event = dict[str, Any]

_START = '{"event": '


def emit(event: str, **fields: Any) -> None:
    """Print an event in one write, so that it is not mixed with another process's."""
    os.write(1, (json.dumps({"event": event, "at": time.time(), **fields}) + "\n").encode())


def read(paths: Iterable[Path]) -> list[Event]:
    """All events, in order of time. Other output, and a line that a power cut tore, is left out."""
    lines = (line for path in paths for line in path.read_text(errors="replace").splitlines())
    whole = (line[line.rindex(_START) :] for line in lines if _START in line and line[-1] == "}")
    return sorted(map(json.loads, whole), key=lambda event: event["at"])


def announce(part: str) -> None:
    """Tell whoever waits which part of the day begins."""
    print(f"{time.strftime('%H:%M:%S')} {part}", file=sys.stderr, flush=True)


@contextlib.contextmanager
def into(path: Path) -> Iterator[None]:
    """Send standard output to a file, also that of the processes that are started meanwhile."""
    before = os.dup(1)
    with path.open("ab") as file:
        os.dup2(file.fileno(), 1)
    try:
        yield
    finally:
        os.dup2(before, 1)
        os.close(before)
