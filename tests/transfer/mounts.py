"""Mounting a pool for a test, and running the tools that read it."""

import contextlib
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from standins import COMMAND, StandIns

HAS_STANDBY = [*map(int, re.findall(r"\d+", os.uname().release))] >= [6, 9]
needs_a_standby = pytest.mark.skipif(
    not HAS_STANDBY, reason="a mount's second process can take over only since Linux 6.9"
)


@contextlib.contextmanager
def mounted(stand_ins: StandIns, folder: Path, node: int | None = None) -> Iterator[Path]:
    through = [] if node is None else ["exec", "--node", str(node), "--", COMMAND]
    with contextlib.ExitStack() as stack:
        if HAS_STANDBY:
            stand_ins.command(*through, "mount", folder)
            stack.callback(tool, "fusermount3", "-uz", folder)
        else:
            command = [COMMAND, *through, "mount", folder, "--", "sh", "-c", "echo; cat"]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            server = stack.enter_context(subprocess.Popen(command, env=stand_ins.env, **pipes))
            assert server.stdout.readline() == b"\n"
        yield folder


def tool(*args: object) -> str:
    done = subprocess.run([*map(str, args)], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout
