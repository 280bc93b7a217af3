"""Mounting a pool for a test, and running the tools that read it."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from standins import COMMAND, StandIns


@contextlib.contextmanager
def mounted(stand_ins: StandIns, folder: Path, node: int | None = None) -> Iterator[Path]:
    through = [] if node is None else ["exec", "--node", node, "--", COMMAND]
    stand_ins.command(*through, "mount", folder)
    try:
        yield folder
    finally:
        tool("fusermount3", "-uz", folder)


def tool(*args: object) -> str:
    done = subprocess.run([*map(str, args)], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout
