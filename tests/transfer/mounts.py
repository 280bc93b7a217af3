"""Mounting a pool for a test, and running the tools that read it."""

import contextlib
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from standins import COMMAND, StandIns

needs_a_standby = pytest.mark.skipif(
    [*map(int, re.findall(r"\d+", os.uname().release))] < [6, 9],
    reason="a mount's second process can take over only since Linux 6.9",
)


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
